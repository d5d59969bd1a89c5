// Package broker is a connection to an MQTT 5 broker on which no message is ever sent twice, or kept for later.
//
// It does not reconnect by itself, since the clients that do also queue and resend.
package broker

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
)

const (
	// patience bounds connecting and each write, and is the keep-alive.
	patience = 5 * time.Second
	// maxPacketBytes is the most that the broker may send. It drops larger messages.
	maxPacketBytes = 16 << 20
	// receiveMaximum is also how many messages the client reads ahead of their handler.
	receiveMaximum = 64
	// packetOverhead covers what a packet adds to its topic and payload.
	packetOverhead = 16
)

// Options say how to connect.
type Options struct {
	// Address is HOST:PORT.
	Address string
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// ClientID must stay the same. The broker then ends the last connection, and with it whatever a cut has held of that.
	ClientID           string
	Username, Password string
}

// Subscription is a filter of topics.
type Subscription struct {
	Filter string
	// Retained asks for the messages that the broker has kept, and for QoS 1.
	Retained bool
}

// Message is one that has come.
type Message struct {
	Topic    string
	Payload  []byte
	Retained bool
}

// Session is one connection.
type Session struct {
	client      *paho.Client
	conn        net.Conn
	packetLimit int
	ended       chan error
}

// Dial connects and subscribes. handle is called for one message at a time, and not after Wait has returned.
func Dial(ctx context.Context, o Options, subscriptions []Subscription, handle func(Message)) (*Session, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", o.Address)
	if err != nil {
		return nil, err
	}
	// A close then resets the connection, so the kernel does not go on trying to send an order that was given up on.
	_ = conn.(*net.TCPConn).SetLinger(0)
	s := &Session{conn: conn, ended: make(chan error, 1)}
	if o.TLS != nil {
		secure := tls.Client(conn, o.TLS)
		if err := secure.HandshakeContext(ctx); err != nil {
			_ = conn.Close()
			return nil, err
		}
		conn = secure
	}
	s.client = paho.NewClient(paho.ClientConfig{
		Conn: &bufferedConn{Conn: conn, reader: bufio.NewReaderSize(conn, 64<<10)},
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(p paho.PublishReceived) (bool, error) {
			handle(Message{p.Packet.Topic, p.Packet.Payload, p.Packet.Retain})
			return true, nil
		}},
		OnClientError: s.end,
		OnServerDisconnect: func(d *paho.Disconnect) {
			s.end(fmt.Errorf("the broker ended the connection: %s", d.Packet().Reason()))
		},
	})
	if err := s.connect(ctx, o); err != nil {
		return nil, err
	}
	if err := s.subscribe(ctx, subscriptions); err != nil {
		s.end(err)
		return nil, s.Wait(ctx)
	}
	return s, nil
}

func (s *Session) connect(ctx context.Context, o Options) error {
	ack, err := s.client.Connect(ctx, &paho.Connect{
		ClientID: o.ClientID, CleanStart: true, KeepAlive: uint16(patience.Seconds()),
		Username: o.Username, UsernameFlag: o.Username != "", Password: []byte(o.Password), PasswordFlag: o.Password != "",
		Properties: &paho.ConnectProperties{MaximumPacketSize: new(uint32(maxPacketBytes)), ReceiveMaximum: new(uint16(receiveMaximum)), RequestProblemInfo: true},
	})
	switch {
	case err != nil && ack != nil:
		return fmt.Errorf("the broker refuses the connection: %s", (&packets.Connack{ReasonCode: ack.ReasonCode}).Reason())
	case err == nil && ack.Properties != nil && ack.Properties.MaximumPacketSize != nil:
		s.packetLimit = int(*ack.Properties.MaximumPacketSize)
	}
	return err
}

func (s *Session) subscribe(ctx context.Context, subscriptions []Subscription) error {
	for _, sub := range subscriptions {
		options := paho.SubscribeOptions{Topic: sub.Filter, RetainHandling: packets.RetainDoNotSend}
		if sub.Retained {
			options = paho.SubscribeOptions{Topic: sub.Filter, QoS: 1}
		}
		if ack, err := s.client.Subscribe(ctx, &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{options}}); err != nil {
			if ack != nil && len(ack.Reasons) > 0 {
				err = errors.New(ack.Packet().Reason(0))
			}
			return fmt.Errorf("subscribing to %s: %w", sub.Filter, err)
		}
	}
	return nil
}

// Fits says whether the broker takes a message. It would end the connection over one that it does not.
func (s *Session) Fits(topic string, payload []byte) bool {
	return len(topic)+len(payload)+packetOverhead <= cmp.Or(s.packetLimit, maxPacketBytes)
}

// Publish sends a message once, at QoS 0. It may have left even if there is an error.
// A broker that keeps messages for an absent subscriber drops it after the expiry.
func (s *Session) Publish(topic string, payload []byte, expiry time.Duration) error {
	_, err := s.client.Publish(context.Background(), &paho.Publish{
		Topic: topic, Payload: payload, Properties: &paho.PublishProperties{MessageExpiry: new(uint32(expiry.Seconds()))},
	})
	if err != nil {
		s.end(err) // Nothing can follow half a packet.
	}
	return err
}

// Wait returns once the connection has ended, and says why. It ends the connection when ctx does.
func (s *Session) Wait(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { s.end(ctx.Err()) })()
	<-s.client.Done()
	return <-s.ended
}

// end keeps the first cause.
func (s *Session) end(cause error) {
	select {
	case s.ended <- cause:
	default:
	}
	_ = s.conn.Close()
}

// bufferedConn spares the client three reads of the socket for each message, and bounds its writes.
type bufferedConn struct {
	net.Conn
	// The client holds this through all the writes of one packet.
	sync.Mutex
	reader *bufio.Reader
}

func (c *bufferedConn) Read(p []byte) (int, error) { return c.reader.Read(p) }

func (c *bufferedConn) Write(p []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(patience)); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}
