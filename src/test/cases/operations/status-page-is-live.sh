# Right: in a browser, the page of `status --serve` follows a capture, a follower and a gap without a reload, and shows no value. The dashboard's queries are valid, and name only metrics that nodes export.
. "$CASES_LIB"
# The browser's tab stays open. Each line that it reads is a regular expression, which the page's text must come to match.
browser() {
  HOME=$W "$PY" -c '
import fcntl, json, os, re, subprocess, sys, time
from _wait import until
commands, answers = os.pipe(), os.pipe()
ends = [fcntl.fcntl(end, fcntl.F_DUPFD, 10) for end in (commands[0], answers[1])]
chromium = subprocess.Popen(["bash", "-c", f"exec chromium \"$@\" 3<&{ends[0]} 4>&{ends[1]}", "-", "--headless", "--no-sandbox", "--disable-gpu", "--remote-debugging-pipe",
    "--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"], pass_fds=ends, stdin=subprocess.DEVNULL, stdout=sys.stderr)
def messages(unread=b""):
    while True:
        *whole, unread = (unread + os.read(answers[0], 65536)).split(b"\0")
        yield from map(json.loads, whole)
incoming = messages()
def call(method, session={}, **params):
    os.write(commands[1], json.dumps({"id": 1, "method": method, "params": params, **session}).encode() + b"\0")
    return next(it for it in incoming if "id" in it).get("result", {})
tab = {"sessionId": call("Target.attachToTarget", targetId=call("Target.createTarget", url=sys.argv[1])["targetId"], flatten=True)["sessionId"]}
def text():
    return " ".join(call("Runtime.evaluate", tab, expression="document.body?.innerText").get("result", {}).get("value", "").split())
for wanted in sys.stdin:
    try:
        until(lambda: re.search(wanted.strip(), text()))
    finally:
        print(text(), flush=True)
chromium.terminate()
' "$1" 2>"$W/browser.log"
}
shows() {
  echo "$1" >&"${TAB[1]}" && read -r text <&"${TAB[0]}" && grep -qE "$1" <<<"$text" || fail "the page lacks '$1': ${text:-$(tail -1 "$W/browser.log")}"
  ! curl -s "$page" | grep -q sesame || fail "the page shows a value"
}
servers '-c wal_level=logical'
setup -c 'CREATE TABLE t (k int PRIMARY KEY, v text)' -c "INSERT INTO t VALUES (0, 'sesame')"
setup -c 'CREATE FUNCTION label(text) RETURNS text IMMUTABLE RETURN $1'
GATEWAYS=2 first_up --production "$DIRECT" --test "$SERVER"

jq -r '.panels[].targets[].expr' docs/guides/dashboard.json | sed 's/\$__rate_interval/1m/g' >"$W/queries"
jq -Rn '{groups: [{name: "panels", rules: [inputs | {record: "panel_\(input_line_number)", expr: .}]}]}' "$W/queries" >"$W/queries.yml"
promtool check rules "$W/queries.yml" >/dev/null && ! grep -v reprise_ "$W/queries" || fail "the dashboard has a bad query"
r status --json | jq -r '.nodes[].metrics' | xargs curl -s | grep -oE '^reprise_\w+' >"$W/exported"
unknown=$(grep -ohE 'reprise_\w+' "$W/queries" docs/guides/alerts.yml | grep -vxFf "$W/exported")
[ -z "$unknown" ] || fail "no node exports $unknown"

"$REPRISE" status --serve >"$W/serve.log" 2>&1 &
server=$!
before_finish() { kill "$server" "${follower:-}"; }
await grep -q http:// "$W/serve.log"
page=$(grep -o 'http://[^ ]*/' "$W/serve.log") port=${page##*:}
[[ $(ss -Hltn "sport = :${port%/}") =~ 127\.0\.0\.1\]?:${port%/}\  ]] || fail "it listens beyond loopback"
[ "$(curl -s -o /dev/null -w '%{http_code}' -H 'Host: elsewhere.example' "$page")" = 403 ] || fail "it answers under another site's name"
coproc TAB { browser "$page"; }
shows 'All is well.*No capture is recording.*recorder-3 running'

r capture start c --segment 0.5 >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
change -c 'CREATE OR REPLACE FUNCTION label(text) RETURNS text IMMUTABLE RETURN $1 || 1'
"$REPRISE" replay c --follow --no-restore --speed max >"$W/run.log" 2>&1 &
follower=$!
PGAPPNAME=sesame q "$GW" -c "INSERT INTO t VALUES (1, 'sesame')" -c "SELECT label(v) FROM t WHERE v = 'sesame'" >/dev/null
shows 'found mismatches.*Recording c.* [1-9] requests .* 0 gaps [0-9]+ s sealing.*Following c.* [1-9] requests replayed.* 1 mismatches'
crash "$(node production-gateway-2 pid)"
shows 'Needs attention.*production-gateway-2 is stopped.*has a gap.* [1-9] gaps'
crash "$server"
shows 'These figures are old'
