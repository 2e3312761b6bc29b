// A chat in one channel, for a terminal. Apart from its input and output, an Android app makes the same calls.
// docs/mobile.md says how to build and run it.

import java.io.File
import java.io.RandomAccessFile
import java.net.URI
import java.util.Base64
import mobile.Client
import mobile.Config
import mobile.Event
import mobile.Mobile
import mobile.Query
import mobile.StateKey
import mobile.StateQuery
import mobile.SubscribeOptions
import mobile.WatchOptions

private const val EDIT = "m/edit"

/** Prints other people's text as one line that cannot disturb a terminal. */
private fun show(line: String) = println(line.replace(Regex("\\p{Cc}"), " "))

/** Asks the backend, as examples/grant-server expects it. */
private fun fetchGrant(url: String, user: String, identity: String): String {
    val request = URI("$url?identity=$identity").toURL().openConnection()
    val login = "$user:${System.getenv("CHAT_PASSWORD")}"
    request.connectTimeout = 10_000
    request.readTimeout = 10_000
    request.setRequestProperty("Authorization", "Basic " + Base64.getEncoder().encodeToString(login.toByteArray()))
    return request.getInputStream().use { it.reader().readText() }
}

/** Stands in for the app's database. Each line has an event with its cursor, so a crash neither loses nor repeats one. */
private class Transcript(private val file: File) {
    init {
        // A crash can leave half a line.
        RandomAccessFile(file, "rw").use { it.setLength(file.readBytes().lastIndexOf('\n'.code.toByte()) + 1L) }
    }

    val cursor: String? get() = file.readLines().lastOrNull()?.substringBefore(' ')

    fun add(event: Event, line: String) = file.appendText("${event.cursor} ${line.lines().joinToString(" ")}\n")
}

private class Chat(private val client: Client, private val channel: String, private val transcript: Transcript) {
    fun start() {
        client.onStatus { show("* ${it.state} ${it.bridge} ${it.problem}".trim()) }
        client.onPost { if (it.state == Mobile.PostFailed) show("! ${it.failure.code}: ${it.text()}") }
        client.subscribe(channel, SubscribeOptions().apply { from = transcript.cursor ?: Mobile.FromStart }, ::take)
        client.listen(channel) { if (it.kind == Mobile.EventSignal && it.payload != null) show("* ${it.user} is ${it.text()}") }
        client.watch(WatchOptions().apply { preview = true }) {
            if (it.kind == Mobile.EventHead) show("* ${it.channel} has ${it.posts} posts")
        }.add("announcements")
    }

    private fun take(event: Event) {
        val line = when (event.kind) {
            Mobile.EventMessage -> with(event.message) {
                "#$seq $id <$user> " + if (deletes != "") "[deletes $deletes]" else if (deleted) "[deleted]" else text()
            }
            Mobile.EventReset -> "* the messages after #${event.seq} are gone"
            Mobile.EventEnded -> return show("! ${event.failure.code}: ${event.failure.detail}")
            else -> return
        }
        transcript.add(event, line)
        show(line)
    }

    /** Shows the authors' edits from now on. */
    private fun followEdits() {
        val query = StateQuery(channel).apply { prefix = EDIT; author = true }
        client.followState(query, client.state(query).cursor) { event ->
            val changes = event.changes ?: return@followState show("! ${event.failure.code}")
            for (i in 0 until changes.entriesSize()) with(changes.entry(i)) { show("* $about now reads: ${text()}") }
        }
        show("* following edits")
    }

    fun obey(line: String) {
        val rest = line.substringAfter(' ', "")
        when (line.substringBefore(' ')) {
            "/history" -> with(client.history(Query(channel).apply { limit = rest.toIntOrNull() ?: 10 })) {
                for (i in 0 until size()) show("* earlier: ${get(i).text()}")
            }
            "/quote" -> show("* quoted: ${client.message(channel, rest).text()}")
            "/edits" -> followEdits()
            "/edit" -> client.setState(channel, StateKey(EDIT, rest.substringBefore(' ')), rest.substringAfter(' ').toByteArray())
            "/delete" -> client.delete(channel, rest)
            "/typing" -> client.signal(channel, "typing".toByteArray(), 6000)
            "/background" -> client.background()
            "/foreground" -> client.foreground()
            "/network" -> client.networkChanged()
            else -> show("* sending: ${client.sendText(channel, line).text()}")
        }
    }
}

fun main(args: Array<String>) {
    require(args.size == 6) { "arguments: NETWORK_KEY BRIDGE_URLS GRANT_URL FOLDER USER CHANNEL" }
    val (network, bridges, grantUrl, folder, user) = args
    val channel = args[5]
    val config = Config(network, bridges, folder, user)
    System.getenv("CHAT_ROOTS")?.let { config.rootCertificates = File(it).readText() }
    val client = Mobile.open(config) { identity -> fetchGrant(grantUrl, user, identity) }
    val chat = Chat(client, channel, Transcript(File(folder, "transcript-" + channel.replace('/', '-'))))
    chat.start()
    for (line in generateSequence(::readLine).filter { it.isNotBlank() }) {
        try {
            chat.obey(line)
        } catch (thrown: Exception) {
            with(Mobile.failureOf(thrown)) { show("! $code: $detail") }
        }
    }
    client.close()
}
