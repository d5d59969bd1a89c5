package transport

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// grudging takes a random part of what is written at once.
type grudging struct{ net.Conn }

func (c grudging) WriteNow(data []byte) int {
	n, _ := c.Write(data[:min(len(data), 1+rand.N(2*len(data)))])
	return n
}

func TestFramesWrittenAtOnceKeepTheirPlace(t *testing.T) {
	near, far := net.Pipe()
	out := outbox{ready: syncx.NewBell()}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer near.Close()
	defer cancel()
	const count = 5000
	body := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, i%50) }
	ahead := make(chan struct{}, 2)
	running.Go(func() { out.drain(ctx, grudging{near}) })
	running.Go(func() {
		for i := 0; i < count && ctx.Err() == nil; i++ {
			select {
			case ahead <- struct{}{}:
			case <-ctx.Done():
			}
			if i%7 == 0 || !out.writeNow(dataFrame(1, body(i))) {
				out.push(copiedFrame(1, body(i)))
			}
			if i%11 == 0 {
				out.heartbeat(frame{kind: kindHearing})
			}
		}
	})
	frames := frameReader{from: far, limit: MaxFrame}
	for i := 0; i < count; {
		f, err := frames.next()
		require.NoError(t, err)
		if f.kind != kindHearing {
			require.Equal(t, dataFrame(1, body(i)), f)
			<-ahead
			i++
		}
	}
}

func TestALargeAnswerHoldsUpOtherFramesByOnlyAPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		out := outbox{ready: syncx.NewBell()}
		go out.drain(t.Context(), near)
		answers := [][]byte{make([]byte, 8<<20), make([]byte, pieceSize+1)}
		for _, answer := range answers {
			_, _ = rand.NewChaCha8([32]byte{}).Read(answer)
			require.True(t, out.offerTo(out.addAnswer, 2, answer))
		}
		synctest.Wait()
		out.push(dataFrame(1, []byte("vote")))

		frames := frameReader{from: far, limit: MaxFrame}
		f, err := frames.next()
		require.NoError(t, err)
		require.Equal(t, dataFrame(1, []byte("vote")), f)
		require.Len(t, frames.pieces, pieceSize)
		for _, answer := range answers {
			f, err := frames.next()
			require.NoError(t, err)
			require.True(t, f.kind == kindData && f.channel == 2 && bytes.Equal(answer, f.body))
		}
		synctest.Wait()
		require.Zero(t, out.queued.Load())
	})
}

func TestPiecesCannotAddUpToMoreThanTheLimit(t *testing.T) {
	piece := frame{kind: kindPiece, body: make([]byte, 100)}
	frames := frameReader{from: bytes.NewReader(bytes.Repeat(append(piece.appendHeader(nil), piece.body...), 11)), limit: 1000}
	_, err := frames.next()
	require.ErrorIs(t, err, errProtocol)
}
