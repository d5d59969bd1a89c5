package vda5050

import (
	"encoding/json"
	"errors"
	"log/slog"
	"sync"
	"time"

	mqtt "github.com/eclipse/paho.mqtt.golang"
)

const (
	redialGap    = 250 * time.Millisecond
	writeTimeout = 10 * time.Second
)

// Conn is one end of the talk with one vehicle. It dials its broker in the background, and again whenever it must.
// Its handlers are called one at a time, in order, and must not block.
type Conn struct {
	name    Name
	client  mqtt.Client
	vehicle bool

	mu   sync.Mutex
	sent map[string]uint32
}

// DialControl connects as the vehicle's master control. It calls listening each time that it has subscribed.
func DialControl(broker string, name Name, onState func(*State), listening func(*Conn)) *Conn {
	c := &Conn{name: name, sent: map[string]uint32{}}
	c.dial(mqtt.NewClientOptions().AddBroker(broker), func() error {
		defer listening(c)
		return subscribe(c, onState)
	})
	return c
}

// DialVehicle connects as the vehicle.
func DialVehicle(broker string, name Name, onOrder func(*Order), onActions func(*InstantActions)) *Conn {
	c := &Conn{name: name, sent: map[string]uint32{}, vehicle: true}
	will := &Connection{ConnectionState: "CONNECTIONBROKEN"}
	body, _ := c.encode(will) // It has only strings and a number.
	c.dial(mqtt.NewClientOptions().AddBroker(broker).SetBinaryWill(c.topic(will), body, 1, true), func() error {
		return errors.Join(subscribe(c, onOrder), subscribe(c, onActions), c.Publish(&Connection{ConnectionState: "ONLINE"}))
	})
	return c
}

func (c *Conn) dial(options *mqtt.ClientOptions, greet func() error) {
	options.SetConnectRetry(true).SetConnectRetryInterval(redialGap).SetMaxReconnectInterval(redialGap).SetKeepAlive(15 * time.Second)
	c.client = mqtt.NewClient(options.SetWriteTimeout(writeTimeout).SetOnConnectHandler(func(mqtt.Client) {
		if err := greet(); err != nil {
			slog.Warn("the broker dropped a new connection", "vehicle", c.name.SerialNumber, "error", err)
		}
	}))
	c.client.Connect()
}

func subscribe[T any, M interface {
	*T
	Message
}](c *Conn, handle func(M)) error {
	token := c.client.Subscribe(c.topic(M(nil)), 0, func(_ mqtt.Client, raw mqtt.Message) {
		message := M(new(T))
		if err := json.Unmarshal(raw.Payload(), message); err != nil {
			slog.Warn("a message is not VDA 5050", "topic", raw.Topic(), "error", err)
			return
		}
		handle(message)
	})
	<-token.Done()
	return token.Error()
}

func (c *Conn) topic(m Message) string {
	return "uagv/v2/" + c.name.Manufacturer + "/" + c.name.SerialNumber + "/" + m.topic()
}

func (c *Conn) encode(m Message) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*m.header() = Header{c.sent[m.topic()], time.Now().UTC().Format("2006-01-02T15:04:05.00Z"), Version, c.name}
	c.sent[m.topic()]++
	return json.Marshal(m)
}

// Publish sends a message. All but a Connection go at QoS 0, so only the vehicle's state shows that one has arrived.
func (c *Conn) Publish(m Message) error {
	if !c.client.IsConnectionOpen() {
		return mqtt.ErrNotConnected
	}
	body, err := c.encode(m)
	if err != nil {
		return err
	}
	var qos byte
	_, retained := m.(*Connection)
	if retained {
		qos = 1
	}
	return mqtt.WaitTokenTimeout(c.client.Publish(c.topic(m), qos, retained, body), writeTimeout)
}

// Close disconnects.
func (c *Conn) Close() {
	if c.vehicle {
		_ = c.Publish(&Connection{ConnectionState: "OFFLINE"}) // Failing that, the broker has the will.
	}
	c.client.Disconnect(uint(redialGap.Milliseconds()))
}
