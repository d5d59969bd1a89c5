package peer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/cli/loadgen"
)

const (
	natsStreams = 6
	natsBatch   = 500
	natsConfig  = `server_name: %s
listen: %q
jetstream { store_dir: %q, sync_interval: always, max_file_store: 1TB, max_buffered_msgs: 200000, max_buffered_size: 1GB }
cluster { name: bench, listen: %q, routes: ["nats://%s"] }
`
)

// jetStream has a NATS subject for each subject. A publish must name the stream
// sequence of the one before, so they cannot overlap; instead one message holds
// all of a subject's waiting events.
type jetStream struct {
	trio
	// clients[i] starts out connected to the leader of streams[i].
	clients []jetstream.JetStream
	streams []jetstream.Stream
	// newest is the stream sequence of each subject's last message.
	newest []uint64
}

// StartNATS starts three servers, which lead equal numbers of streams.
func StartNATS(ctx context.Context, setup Setup) (loadgen.System, error) {
	j := &jetStream{newest: make([]uint64, setup.Subjects)}
	return j.open(ctx, setup, j)
}

func (j *jetStream) start(ctx context.Context) error {
	apis, apiErr := j.reserve()
	routes, routeErr := j.reserve()
	if err := errors.Join(apiErr, routeErr); err != nil {
		return err
	}
	for i := range devcluster.Size {
		path := j.dataDir(i) + ".conf"
		config := fmt.Appendf(nil, natsConfig, serverName(i), apis[i], j.dataDir(i), routes[i], strings.Join(routes, `", "nats://`))
		if err := os.WriteFile(path, config, 0o600); err != nil {
			return err
		}
		if err := j.launch(asGoPeer, "nats", path); err != nil {
			return err
		}
	}
	for i := range natsStreams {
		home := i % devcluster.Size
		for _, step := range []func(context.Context) error{
			func(context.Context) error { return j.connect(slices.Concat(apis[home:], apis[:home])) },
			func(ctx context.Context) error { return j.addStream(ctx, i, serverName(home)) },
		} {
			if err := j.await(ctx, "set up a stream", step); err != nil {
				return err
			}
		}
	}
	j.owner = newOwner(j, j.setup.Subjects, batching{lanes: j.setup.Subjects, most: natsBatch, timeout: j.setup.timeout(), pause: jetstream.DefaultPubRetryWait})
	return nil
}

func (j *jetStream) connect(addresses []string) error {
	timeout := j.setup.timeout()
	conn, err := nats.Connect(strings.Join(addresses, ","), nats.DontRandomize(), nats.MaxReconnects(-1),
		nats.Timeout(timeout), nats.PingInterval(timeout), nats.ReconnectWait(timeout))
	if err != nil {
		return err
	}
	client, err := jetstream.New(conn)
	j.clients, j.cleanups = append(j.clients, client), append(j.cleanups, conn.Close)
	return err
}

// addStream succeeds once the stream exists, and the wanted server leads it.
func (j *jetStream) addStream(ctx context.Context, i int, leader string) error {
	name := "e" + strconv.Itoa(i)
	stream, err := j.clients[i].CreateStream(ctx, jetstream.StreamConfig{Name: name, Subjects: []string{name + ".*"}, Storage: jetstream.FileStorage, Replicas: devcluster.Size})
	if err != nil {
		return err
	}
	info, err := stream.Info(ctx)
	if err != nil {
		return err
	}
	if info.Cluster.Leader != leader {
		_, err := j.clients[i].Conn().RequestWithContext(ctx, "$JS.API.STREAM.LEADER.STEPDOWN."+name, fmt.Appendf(nil, `{"placement":{"preferred":%q}}`, leader))
		return errors.Join(fmt.Errorf("%s is led by %q", name, info.Cluster.Leader), err)
	}
	j.streams = append(j.streams, stream)
	return nil
}

func (j *jetStream) Leader(ctx context.Context) (*devcluster.Process, error) {
	// A handle of its own, because Info changes the handle.
	stream, err := j.clients[0].Stream(ctx, "e0")
	if err != nil {
		return nil, err
	}
	for _, s := range j.servers {
		if s.Name == stream.CachedInfo().Cluster.Leader {
			return s, nil
		}
	}
	return nil, errors.New("the stream has no leader")
}

func natsSubject(subject int) string {
	return "e" + strconv.Itoa(subject%natsStreams) + "." + strconv.Itoa(subject)
}

// save publishes the first position, and then each payload after its length.
func (j *jetStream) save(ctx context.Context, subject int, batch []event, again bool) error {
	data := binary.AppendUvarint(nil, batch[0].position)
	for _, e := range batch {
		data = append(binary.AppendUvarint(data, uint64(len(e.payload))), e.payload...)
	}
	name := natsSubject(subject)
	ack, err := j.clients[subject%natsStreams].Publish(ctx, name, data, jetstream.WithExpectLastSequencePerSubject(j.newest[subject]), jetstream.WithRetryAttempts(0))
	if err == nil {
		if ack.Sequence <= j.newest[subject] {
			return fmt.Errorf("%w: acknowledged sequence %d after %d", errFinal, ack.Sequence, j.newest[subject])
		}
		j.newest[subject] = ack.Sequence
		return nil
	}
	if refusal, ok := errors.AsType[*jetstream.APIError](err); !ok || refusal.ErrorCode != jetstream.JSErrCodeStreamWrongLastSequence {
		return err
	}
	last, err := j.streams[subject%natsStreams].GetLastMsgForSubject(ctx, name)
	if err != nil {
		return err
	}
	if !again || !bytes.Equal(last.Data, data) {
		return errFenced
	}
	j.newest[subject] = last.Sequence
	return nil
}

func (j *jetStream) Read(ctx context.Context, subject int, each func(uint64, []byte)) error {
	for next := uint64(1); ; {
		try, cancel := context.WithTimeout(ctx, 20*time.Second)
		message, err := j.streams[subject%natsStreams].GetMsg(try, next, jetstream.WithGetMsgSubject(natsSubject(subject)))
		cancel()
		if errors.Is(err, jetstream.ErrMsgNotFound) {
			return nil
		}
		if err == nil {
			err = unpack(message.Data, each)
		}
		if err != nil {
			return err
		}
		next = message.Sequence + 1
	}
}

func unpack(data []byte, each func(uint64, []byte)) error {
	position, n := binary.Uvarint(data)
	for data = data[max(n, 0):]; len(data) > 0; position++ {
		size, n := binary.Uvarint(data)
		if n <= 0 || size > uint64(len(data)-n) {
			return errors.New("a message is cut short")
		}
		each(position, data[n:][:size])
		data = data[n:][size:]
	}
	return nil
}
