"""The chat app's backend. It signs users in, decides their rights, and checks some posts."""

import hmac
import json
import os
import subprocess
import time
from collections import defaultdict
from pathlib import Path
from typing import Literal

import httpx
import jwt
from flask import Flask, Response, abort, request

# These stand in for your own accounts and database. A restart forgets who was shut out.
PASSWORDS = {"ada": "ada-password", "bob": "bob-password", "eve": "eve-password"}
MODERATORS = {"ada"}
Right = Literal["read", "post"]
Scope = dict[str, list[str]]
excluded: dict[tuple[str, Right], Scope] = defaultdict(lambda: {"channels": [], "prefixes": []})

GRANT_SECONDS = 3600
FOLDER = Path(".shardline")
ISSUER_KEY = (FOLDER / "issuer.pem").read_text()
NETWORK = json.loads(subprocess.check_output(["shardline", "network", "show", "--json", "--dir", FOLDER]))
API = json.loads((FOLDER / "peer-0/api.json").read_text())

peer = httpx.Client(base_url=API["api"], headers={"Authorization": f"Bearer {API['token']}"}, timeout=20)
app = Flask(__name__, static_url_path="")


def signed_in_user() -> str:
    login = request.authorization
    if not login or login.username is None or login.username not in PASSWORDS:
        abort(401)
    if not hmac.compare_digest((login.password or "").encode(), PASSWORDS[login.username].encode()):
        abort(401)
    return login.username


@app.get("/")
def page() -> Response:
    return app.send_static_file("index.html")


@app.get("/config")
def config() -> dict[str, object]:
    return {"network": NETWORK["network"], "bridges": [bridge["web"] for bridge in NETWORK["map"]["bridges"]]}


@app.post("/grant")
def grant() -> str:
    user, now = signed_in_user(), int(time.time())
    claims = {
        "sub": user,
        "identity": request.form["identity"],
        "iat": now,
        "exp": now + GRANT_SECONDS,
        "read": {
            "channels": ["market", f"inbox/{user}", f"private/{user}"],
            "prefixes": ["club/"],
            "members": ["dm/"],
            "except": excluded[user, "read"],
        },
        "post": {
            "channels": [f"private/{user}"],
            "prefixes": ["club/", "inbox/"],
            "members": ["dm/"],
            "except": excluded[user, "post"],
        },
        "moderate": {"prefixes": ["club/"] if user in MODERATORS else [], "except": excluded[user, "post"]},
    }
    # Without this header, a bridge of an earlier release would take the grant and ignore its exceptions.
    return jwt.encode(claims, ISSUER_KEY, algorithm="EdDSA", headers={"crit": ["except"], "except": True})


def shut_out(user: str, rights: list[Right], kind: Literal["channel", "prefix"], name: str) -> None:
    # A revocation in any channel would end a service's right to tail.
    if user not in PASSWORDS:
        abort(404)
    for right in rights:
        names = excluded[user, right]["channels" if kind == "channel" else "prefixes"]
        if name not in names:
            names.append(name)
    now = int(time.time())
    claims = {"revoke": True, "sub": user, kind: name, "iat": now, "exp": now + GRANT_SECONDS}
    peer.post("/v1/revocations", content=jwt.encode(claims, ISSUER_KEY, algorithm="EdDSA")).raise_for_status()


@app.post("/<any(kick, mute):action>")
def moderate(action: str) -> Response:
    if signed_in_user() not in MODERATORS:
        abort(403)
    rights: list[Right] = ["read", "post"] if action == "kick" else ["post"]
    shut_out(request.form["user"], rights, "prefix", f"club/{request.form['club']}/")
    return Response(status=204)


@app.post("/block")
def block() -> Response:
    user, other = signed_in_user(), request.form["user"]
    conversation = "dm/" + "/".join(sorted([user, other]))
    for channel in (conversation, f"inbox/{user}"):
        shut_out(other, ["post"], "channel", channel)
    shut_out(other, ["post"], "prefix", f"{conversation}/")  # Its threads.
    return Response(status=204)


@app.post("/market")
def post_to_market() -> Response:
    user, text = signed_in_user(), request.form["text"]
    if "://" in text:
        return Response("The market allows no links.", status=422)
    answer = peer.post(
        "/v1/messages",
        params={"channel": "market", "user": user},
        headers={"Idempotency-Key": request.form["key"]},
        content=text,
    )
    return Response(answer.content, status=answer.status_code, content_type="application/json")


if __name__ == "__main__":
    app.run(port=int(os.environ.get("PORT", "8000")))
