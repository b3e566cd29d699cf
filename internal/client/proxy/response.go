package proxy

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
)

var errMalformedResponse = errors.New("HTTP response head is malformed, truncated or too large")

// field is one field line. A slice of them keeps the order and case that net/http loses.
type field struct {
	name  string
	value []byte
}

func (f field) hasName(name string) bool { return strings.EqualFold(f.name, name) }

// rewriteResponseHead copies one response head. It reports whether the bytes that
// follow are opaque: a body, or another protocol after status 101.
func rewriteResponseHead(output *bytes.Buffer, reader *bufio.Reader) (isFinal bool, err error) {
	statusLine, err := readLine(reader)
	words := strings.Fields(statusLine)
	if err != nil || len(words) < 2 || !strings.HasPrefix(statusLine, httpName) {
		return false, errMalformedResponse
	}
	fields, err := readFields(reader)
	if err != nil {
		return false, errMalformedResponse
	}
	isInformational, isUpgrade := words[1][0] == '1', words[1] == "101"
	if !isUpgrade {
		fields = removeConnectionFields(fields)
	}
	if !isInformational {
		fields = append(fields, field{"Connection", []byte("close")})
	}
	output.WriteString(statusLine + "\r\n")
	for _, f := range fields {
		fmt.Fprintf(output, "%s: %s\r\n", f.name, f.value)
	}
	output.WriteString("\r\n")
	return !isInformational || isUpgrade, nil
}

// readLine removes the line's end and replaces a bare CR (RFC 9112, section 2.2).
func readLine(reader *bufio.Reader) (string, error) {
	line, err := reader.ReadString('\n')
	return strings.ReplaceAll(strings.TrimRight(line, "\r\n"), "\r", " "), err
}

// readFields joins folded lines and removes whitespace before a colon (RFC 9112,
// sections 5.1 and 5.2). It drops a line that is no field, as browsers do.
func readFields(reader *bufio.Reader) (fields []field, err error) {
	const whitespace = " \t"
	for {
		line, err := readLine(reader)
		if err != nil || line == "" {
			return fields, err
		}
		name, value, hasColon := strings.Cut(line, ":")
		isFolded := strings.ContainsAny(line[:1], whitespace)
		if isFolded && len(fields) > 0 {
			last := &fields[len(fields)-1]
			last.value = append(append(last.value, ' '), strings.Trim(line, whitespace)...)
		} else if !isFolded && hasColon {
			fields = append(fields, field{strings.TrimRight(name, whitespace), []byte(strings.Trim(value, whitespace))})
		}
	}
}

// removeConnectionFields applies RFC 9110, section 7.6.1. The body is copied as it
// is, so the field that delimits it stays: Transfer-Encoding if there is one (RFC
// 9112, section 6.3), and Content-Length otherwise.
func removeConnectionFields(fields []field) []field {
	isRemoved := map[string]bool{}
	for _, f := range fields {
		if f.hasName("Connection") {
			for option := range strings.SplitSeq(string(f.value), ",") {
				isRemoved[strings.ToLower(strings.TrimSpace(option))] = true
			}
		}
	}
	isRemoved["transfer-encoding"] = false
	isRemoved["content-length"] = slices.ContainsFunc(fields, func(f field) bool { return f.hasName("Transfer-Encoding") })
	return slices.DeleteFunc(fields, func(f field) bool { return isConnectionHeader(f.name) || isRemoved[strings.ToLower(f.name)] })
}
