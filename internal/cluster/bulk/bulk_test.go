package bulk_test

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/cluster/bulk"
)

// brittle swallows what is written past its allowance, as a buffer would, and then breaks.
type brittle struct {
	net.Conn
	allowance int
}

func (b *brittle) Write(data []byte) (int, error) {
	if b.allowance < 0 {
		return 0, net.ErrClosed
	}
	n, err := b.Conn.Write(data[:min(len(data), b.allowance)])
	if b.allowance -= len(data); b.allowance < 0 {
		return len(data), b.Close()
	}
	return n, err
}

func TestEveryByteArrivesOnceThroughBreaks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent, random := make([]byte, 1<<20), rand.NewChaCha8([32]byte{})
		_, _ = random.Read(sent)
		var acceptor bulk.Acceptor
		received, dials := make(chan []byte, 1), 0
		stream, err := bulk.Dial(t.Context(), func(context.Context) (io.ReadWriteCloser, error) {
			if dials++; dials%3 == 0 {
				return nil, errors.New("no route")
			}
			ours, theirs := net.Pipe()
			go acceptor.Accept(theirs, func(stream io.ReadWriteCloser) {
				data := make([]byte, len(sent))
				n, _ := io.ReadFull(stream, data)
				received <- data[:n]
				_, _ = stream.Write([]byte{1})
			})
			return &brittle{ours, 100 + int(random.Uint64()%100_000)}, nil
		})
		require.NoError(t, err)
		defer stream.Close()
		for at := 0; at < len(sent); at += 4096 {
			_, err := stream.Write(sent[at : at+4096])
			require.NoError(t, err)
		}
		_, err = io.ReadFull(stream, make([]byte, 1))
		require.NoError(t, err)
		require.Equal(t, sent, <-received)
		require.Greater(t, dials, 10)

		began := time.Now()
		_, err = stream.Read(make([]byte, 1))
		require.ErrorContains(t, err, "closed the stream")
		require.Less(t, time.Since(began), time.Second)
	})
}

func TestAStreamThatIsNotResumedFailsWithoutEOF(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var acceptor bulk.Acceptor
		ours, theirs := net.Pipe()
		failed := make(chan error, 1)
		go acceptor.Accept(theirs, func(stream io.ReadWriteCloser) {
			_, err := io.ReadAll(stream)
			failed <- err
		})
		stream, err := bulk.Dial(t.Context(), func(context.Context) (io.ReadWriteCloser, error) { return ours, nil })
		require.NoError(t, err)
		require.NoError(t, stream.Close())
		require.ErrorContains(t, <-failed, "not resumed")
	})
}
