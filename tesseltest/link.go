package tesseltest

import (
	"context"
	"sync"

	"github.com/tessel-freight/tessel/internal/core/pb"
	"github.com/tessel-freight/tessel/internal/platform/syncx"
)

// link is one host's way to the shard.
type link struct {
	cluster *cluster
	stirred syncx.Bell
	cut     chan struct{}
	running sync.WaitGroup

	mu    sync.Mutex
	queue []func()
}

func (l *link) Propose(_ uint32, commands [][]byte, done func([]*pb.Result)) {
	pb.SubmitEach(commands, done, l.submit)
}

func (l *link) submit(command *pb.Command, done func(*pb.Result)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = append(l.queue, func() { done(l.cluster.submit(command)) })
	l.stirred.Ring()
}

func (l *link) Query(_ context.Context, _ uint32, q *pb.Query) (*pb.Answer, error) {
	return l.cluster.query(q)
}

func (l *link) run() {
	for l.cluster.fault() == nil {
		select {
		case <-l.cut:
			return
		case <-l.stirred:
		}
		l.mu.Lock()
		queue := l.queue
		l.queue = nil
		l.mu.Unlock()
		for _, submit := range queue {
			submit()
		}
	}
}
