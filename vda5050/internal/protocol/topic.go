// Package protocol reads and writes the messages of VDA 5050, in versions 2 and 3, and works out what a state proves about an order.
// It does no I/O.
package protocol

import (
	"fmt"
	"strings"
	"time"
)

// The last level of each topic that the gateway uses.
const (
	StateTopic          = "state"
	ConnectionTopic     = "connection"
	OrderTopic          = "order"
	InstantActionsTopic = "instantActions"
)

// Address is where a vehicle's messages go.
type Address struct {
	// Prefix is the interface's name and its major version, such as "uagv/v2".
	Prefix string
	// Name is MANUFACTURER/SERIAL.
	Name string
	// Version is the one that the vehicle states. Some vehicles drop a message that has any other.
	Version string
}

// SplitTopic takes PREFIX/MANUFACTURER/SERIAL/KIND apart.
func SplitTopic(topic string) (prefix, name, kind string, ok bool) {
	var slashes [3]int
	rest := topic
	for i := range slashes {
		if slashes[i] = strings.LastIndexByte(rest, '/'); slashes[i] < 0 {
			return "", "", "", false
		}
		rest = rest[:slashes[i]]
	}
	return rest, topic[slashes[2]+1 : slashes[0]], topic[slashes[0]+1:], true
}

// Topic returns the vehicle's topic of one kind.
func (a Address) Topic(kind string) string { return a.Prefix + "/" + a.Name + "/" + kind }

func (a Address) isVersion3() bool { return strings.HasPrefix(a.Version, "3.") }

// header returns the fields that every message begins with.
func (a Address) header(id uint32, now time.Time) object {
	manufacturer, serial, _ := strings.Cut(a.Name, "/")
	return object{
		"headerId": raw(id), "timestamp": raw(now.UTC().Format("2006-01-02T15:04:05.000Z")), "version": raw(a.Version),
		"manufacturer": raw(manufacturer), "serialNumber": raw(serial),
	}
}

// Header is what a vehicle says of itself in each message.
type Header struct {
	Timestamp    string `json:"timestamp"`
	Version      string `json:"version"`
	Manufacturer string `json:"manufacturer"`
	SerialNumber string `json:"serialNumber"`
}

// maxVersionBytes keeps what is echoed to a vehicle small.
const maxVersionBytes = 32

func (h Header) check(name string) error {
	if manufacturer, serial, _ := strings.Cut(name, "/"); h.Manufacturer != manufacturer || h.SerialNumber != serial {
		return fmt.Errorf("it is from %.64q/%.64q, on another vehicle's topic", h.Manufacturer, h.SerialNumber)
	}
	if len(h.Version) > maxVersionBytes || !strings.HasPrefix(h.Version, "2.") && !strings.HasPrefix(h.Version, "3.") {
		return fmt.Errorf("its version is %.32q, and not 2 or 3", h.Version)
	}
	return nil
}
