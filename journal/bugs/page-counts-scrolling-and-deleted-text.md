# The chat page showed deleted text and wrong counts, and stopped scrolling at deletions

**State:** fixed

**Found** by a model-run tester. All of these showed in plain use, in Chromium.

| how it showed | cause | fix |
| --- | --- | --- |
| A closed channel kept deleted text, and showed it offline. | Only a subscription erases the stored copy. | When the watch shows a new deletion, a closed room that has messages catches up on at most 200 records. Its row says "Not up to date" meanwhile. |
| Scrolling up stopped at deletions, and quick clicks were dropped. | One fetch was made, and every button ignored repeats. | It fetches until a message comes, and that button takes repeats. |
| The user's own posts counted as unread. | The marker passed one only if it was the very next record. | The marker stores this device's later posts, and subtracts them. After a reload it looks for them among the newest 200 records, since a rollback may have lost one. |
| Posts below a reader who had scrolled up counted as read. | Every redraw moved the marker. | It moves only at the bottom. |
| A channel that was left and joined again was all unread. | Leaving dropped its marker. | The page keeps the markers of the last 100 channels that were left. |
| Without a bridge, all channels looked read. | No head counted as no unread post. | They show "?". |
| The catch-up bar counted deletions, and stayed over other channels. | It showed the client's count of records. | It counts the open room's posts, and goes when another is opened. |
| A bad channel name's error stayed, and a bad user name was remembered. | Nothing withdrew the one, or checked the other. | Both are done now, also for a name that is already stored. |

**Cost.** A deletion in a closed channel costs a short subscription. The stored list of channels has more columns, and the old form still opens.

**What is left.** A device that goes offline within a round trip of learning of a deletion keeps the text until it is back.

**Tests.** `page.test.ts` has one for each row, from "text that is deleted in a closed channel leaves the device" on.
