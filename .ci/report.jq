# Summarizes the events of `go test -json` in at most 95 lines: each failed, skipped or
# unfinished test with its own messages. Text written to t.Output(), such as a node's
# log, is omitted. Usage: jq -nRr -f .ci/report.jq EVENTS_FILE

def max_line_count: 95;
def max_line_length: 400;

# Keeps t.Error and t.Log messages with their continuation lines, and what the runtime
# prints without indentation: panics, timeouts, race reports and build errors.
def select_messages:
  foreach .[] as $line (false;
    if $line | test("^(=== |\\s*--- |(FAIL|PASS|exit status)\\b|$)") then false
    elif $line | test("^    \\S+\\.go:\\d+: ") then true
    elif $line | test("^        ") then .
    elif $line | test("^      /") then true
    else $line | test("^    ") | not end;
    select(.) | $line[:max_line_length]);

def remove_repeats: reduce .[] as $line ([]; if last == $line then . else . + [$line] end);

def limit_lines($count):
  if length <= $count then . else .[:$count - 1] + ["    (\(length - $count + 1) more lines in the full output)"] end;

[inputs | fromjson? | objects]
| group_by([.Package // .ImportPath, .Test])
| map({
    name: ([.[0] | .Package // .ImportPath, .Test // empty] | join(" ")),
    result: (map(.Action | select(IN("pass", "fail", "skip", "build-fail"))) | last // "unfinished"),
    isTest: (.[0].Test != null),
    events: .
  } | select(.result != "pass" and (.isTest or (.result | IN("fail", "build-fail"))))
    | .lines = [.events | map(.Output // "") | add | split("\n") | select_messages] | .lines |= remove_repeats)
# Entries without messages, such as the parent of a failed subtest, come last.
| sort_by(.lines == [])
| (map(select(.lines != [])) | length) as $count
| ([(max_line_count - 10) / ([$count, 1] | max) - 1 | floor, 6] | max) as $share
| map("\(.result | ascii_upcase) \(.name)", (.lines | limit_lines($share))[])
| limit_lines(max_line_count)[]
