package peer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/cli/loadgen"
)

const (
	etcdLanes = 4
	etcdBatch = 2000
	etcdPage  = 5000
)

// etcd keeps one key for each event. A transaction saves a batch if its positions are free.
type etcd struct {
	trio
	// clients[i] talks to server i alone, so that no request waits on a frozen one.
	clients []*clientv3.Client
	leader  atomic.Int32
}

// StartEtcd starts three members.
func StartEtcd(ctx context.Context, setup Setup) (loadgen.System, error) {
	e := &etcd{}
	return e.open(ctx, setup, e)
}

func (e *etcd) start(ctx context.Context) error {
	apis, apiErr := e.reserve()
	peers, peerErr := e.reserve()
	if err := errors.Join(apiErr, peerErr); err != nil {
		return err
	}
	var members []string
	for i, address := range peers {
		members = append(members, serverName(i)+"=http://"+address)
	}
	for i := range devcluster.Size {
		api, peer := "http://"+apis[i], "http://"+peers[i]
		err := e.launch(asGoPeer, "etcd", "--name", serverName(i), "--data-dir", e.dataDir(i), "--log-level", "error",
			"--listen-client-urls", api, "--advertise-client-urls", api,
			"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", strings.Join(members, ","),
			"--quota-backend-bytes", "68719476736", "--max-txn-ops", "10000")
		if err != nil {
			return err
		}
	}
	for _, api := range apis {
		if err := e.await(ctx, "connect to etcd", func(ctx context.Context) error { return e.connect(ctx, api) }); err != nil {
			return err
		}
	}
	e.owner = newOwner(e, e.setup.Subjects, batching{lanes: etcdLanes, most: etcdBatch, timeout: e.setup.timeout(), pause: 10 * time.Millisecond})
	return e.await(ctx, "find etcd's leader", e.findLeader)
}

func (e *etcd) connect(ctx context.Context, address string) error {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	if _, err := client.Get(ctx, "ready"); err != nil {
		return errors.Join(err, client.Close())
	}
	e.clients, e.cleanups = append(e.clients, client), append(e.cleanups, func() { _ = client.Close() })
	return nil
}

// findLeader polls every member until one says that it leads.
func (e *etcd) findLeader(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make(chan int, len(e.clients))
	for i, client := range e.clients {
		go func() {
			members := clientv3.NewMaintenanceFromMaintenanceClient(clientv3.RetryMaintenanceClient(client, client.ActiveConnection()), client)
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if status, err := members.Status(ctx, ""); err == nil && status.Leader == status.Header.MemberId {
					found <- i
					return
				}
			}
		}()
	}
	select {
	case i := <-found:
		e.leader.Store(int32(i))
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (e *etcd) Leader(ctx context.Context) (*devcluster.Process, error) {
	if err := e.findLeader(ctx); err != nil {
		return nil, err
	}
	return e.servers[e.leader.Load()], nil
}

func etcdKey(subject int, position uint64) string {
	return string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(make([]byte, 0, 12), uint32(subject)), position))
}

func (e *etcd) save(ctx context.Context, _ int, batch []event, again bool) error {
	if again {
		if err := e.findLeader(ctx); err != nil {
			return err
		}
	}
	free, puts, seen := make([]clientv3.Cmp, 0, len(batch)), make([]clientv3.Op, len(batch)), make(map[int]bool, len(batch))
	for i, event := range batch {
		key := etcdKey(event.subject, event.position)
		puts[i] = clientv3.OpPut(key, string(event.payload))
		if !seen[event.subject] { // Journals have no gaps, so the later positions are free too.
			seen[event.subject], free = true, append(free, clientv3.Compare(clientv3.Version(key), "=", 0))
		}
	}
	first := clientv3.OpGet(etcdKey(batch[0].subject, batch[0].position))
	answer, err := e.clients[e.leader.Load()].Txn(ctx).If(free...).Then(puts...).Else(first).Commit()
	if err != nil || answer.Succeeded {
		return err
	}
	if held := answer.Responses[0].GetResponseRange().Kvs; again && len(held) == 1 && bytes.Equal(held[0].Value, batch[0].payload) {
		return nil
	}
	return errFenced
}

func (e *etcd) Read(ctx context.Context, subject int, each func(uint64, []byte)) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for next := uint64(0); ; {
		page, err := e.clients[e.leader.Load()].Get(ctx, etcdKey(subject, next), clientv3.WithRange(etcdKey(subject+1, 0)), clientv3.WithLimit(etcdPage))
		if err != nil {
			return err
		}
		for _, pair := range page.Kvs {
			position := binary.BigEndian.Uint64(pair.Key[4:])
			each(position, pair.Value)
			next = position + 1
		}
		if !page.More {
			return nil
		}
	}
}
