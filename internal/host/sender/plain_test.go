package sender

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// outcomeOf reads a reply, and gives all that a call goes by.
func outcomeOf(reply []byte, terse bool) string {
	c := new(conn)
	c.limit.R = bytes.NewReader(reply)
	c.reader = bufio.NewReaderSize(&c.limit, readerBytes)
	answer, reusable, err := c.readReply(terse)
	if err != nil {
		return "broken"
	}
	rest, _ := io.ReadAll(c.reader)
	return fmt.Sprintf("%d %q %q %v %v %q", answer.Status, answer.Body, answer.system, answer.Oversize, reusable, rest)
}

func TestAReplyIsReadAsNetHTTPReadsIt(t *testing.T) {
	starts := []string{"HTTP/1.1 200 OK", "HTTP/1.1 200", "HTTP/1.1 204 No Content", "HTTP/1.1 202 ", "HTTP/1.1 205 R", "HTTP/1.0 200 OK", "HTTP/1.1 100 Continue", "HTTP/1.1 404 N", "HTTP/1.1 2000"}
	headers := []string{
		"Content-Length: 2", "content-length:0", "Content-Length: 02 ", "Content-Length: 9", "Content-Length: +2", "Content-Length: 70000", "Content-Length:",
		"Connection: close", "CONNECTION: Keep-Alive", "Connection: keep-alive, close", "Transfer-Encoding: chunked", "Trailer: Content-Length",
		"Tessel-System: bank", "tessel-system: ", "Tessel-System:  b\xc3\xa4nk", "Date: Sun, 10 Jan 2027 07:00:00 GMT", " folded", "Name : value",
	}
	const odd = "\r\n\t :0,\x00\x7f\xff"
	random, plain := rand.New(rand.NewPCG(1, 0)), 0
	for range 40_000 {
		lines := []string{starts[random.IntN(1+random.IntN(len(starts)))]}
		for range random.IntN(4) {
			lines = append(lines, headers[random.IntN(1+random.IntN(len(headers)))])
		}
		reply := []byte(strings.Join(lines, "\r\n") + "\r\n\r\nok\r\n")
		switch at := random.IntN(len(reply)); random.IntN(6) {
		case 0:
			reply = reply[:at]
		case 1:
			reply = slices.Delete(reply, at, at+1)
		case 2:
			reply = slices.Insert(reply, at, odd[random.IntN(len(odd))])
		}
		if _, is := parsePlain(reply); is {
			plain++
			require.Equal(t, outcomeOf(reply, false), outcomeOf(reply, true), "%q", reply)
		}
	}
	require.Greater(t, plain, 4000)
}

func BenchmarkReadingAReply(b *testing.B) {
	const reply = "HTTP/1.1 200 OK\r\nDate: Sun, 10 Jan 2027 07:00:00 GMT\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}"
	for _, terse := range []bool{false, true} {
		b.Run(fmt.Sprint("terse=", terse), func(b *testing.B) {
			c, from := new(conn), new(strings.Reader)
			c.limit.R, c.reader = from, bufio.NewReaderSize(&c.limit, readerBytes)
			for b.ReportAllocs(); b.Loop(); {
				from.Reset(reply)
				_, _, _ = c.readReply(terse)
			}
		})
	}
}
