// Command demo drives a simulated vehicle from a throwaway site, through the gateway and a broker of its own.
// It restarts the gateway and kills a server on the way, and checks that the vehicle drove once.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	mqtt "github.com/mochi-mqtt/server/v2"
	"github.com/mochi-mqtt/server/v2/hooks/auth"
	"github.com/mochi-mqtt/server/v2/listeners"
	"github.com/mochi-mqtt/server/v2/packets"
	"github.com/spf13/pflag"

	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
	"github.com/tessel-freight/tessel/internal/cli"
	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/node/config"
	"github.com/tessel-freight/tessel/vda5050/internal/gateway"
	"github.com/tessel-freight/tessel/vda5050/internal/simvehicle"
)

const (
	vehicleName = "acme/agv-7"
	subject     = devcluster.Site + "/log/" + vehicleName
	request     = `{"commitments": [{"target": "vehicles", "destination": "` + vehicleName + `", "data": {
		"nodes": [{"nodeId": "stack-3"}, {"nodeId": "lane-9"}, {"nodeId": "quay"}, {"nodeId": "crane-14", "actions": [{"actionType": "drop", "blockingType": "HARD"}]}],
		"edges": [{"edgeId": "e1"}, {"edgeId": "e2"}, {"edgeId": "e3"}]}}]}`
)

var quiet = slog.New(slog.DiscardHandler)

func main() {
	if len(os.Args) > 1 && os.Args[1] == "serve" { // The site's servers are this program too.
		os.Exit(cli.Main(os.Args[1:]))
	}
	siteOnly := pflag.Bool("site-only", false, "only run the site, for a gateway of your own")
	port := pflag.Int("port", 7411, "with --site-only: the first of the servers' three API ports; the gateway's is 9 higher")
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	run := drive
	if *siteOnly {
		run = func(ctx context.Context) error { return serveSite(ctx, *port) }
	}
	err := run(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "demo:", err)
		os.Exit(1)
	}
}

func startSite(ctx context.Context, firstPort int, gateway string) (*devcluster.Cluster, error) {
	return devcluster.Start(ctx, devcluster.Options{FirstPort: firstPort, Adjust: devcluster.WithoutBackup, Targets: map[string]config.Target{
		"vehicles": {URL: "http://" + gateway + "/order", CheckURL: "http://" + gateway + "/check", StopURL: "http://" + gateway + "/stop", System: "vda5050", ReportWithin: 2 * time.Minute},
	}})
}

func serveSite(ctx context.Context, port int) error {
	gateway := fmt.Sprint("127.0.0.1:", port+9)
	site, err := startSite(ctx, port, gateway)
	if err != nil {
		return err
	}
	fmt.Printf("The site %s is at %s, and its target vehicles is %s. Ctrl-C ends it, and deletes its data.\n", devcluster.Site, strings.Join(site.Addresses(), ","), gateway)
	<-ctx.Done()
	return site.Close()
}

// startVehicle starts a broker with one vehicle on it.
func startVehicle() (_ *simvehicle.Vehicle, address string, stop func() error, _ error) {
	broker, listener := mqtt.New(&mqtt.Options{InlineClient: true, Logger: quiet}), listeners.NewTCP(listeners.Config{ID: "tcp", Address: "127.0.0.1:0"})
	vehicle := simvehicle.New("uagv/v2", vehicleName, "stack-3", func(topic string, payload []byte) { _ = broker.Publish(topic, payload, false, 0) })
	receive := func(_ *mqtt.Client, _ packets.Subscription, p packets.Packet) {
		vehicle.Receive(p.TopicName, p.Payload)
	}
	const online = `{"version": "2.1.0", "manufacturer": "acme", "serialNumber": "agv-7", "connectionState": "ONLINE"}`
	err := errors.Join(broker.AddHook(new(auth.AllowHook), nil), broker.AddListener(listener), broker.Serve(),
		broker.Subscribe(vehicle.Topic("order"), 1, receive), broker.Subscribe(vehicle.Topic("instantActions"), 2, receive),
		broker.Publish(vehicle.Topic("connection"), []byte(online), true, 0))
	return vehicle, listener.Address(), broker.Close, err
}

func startGateway(ctx context.Context, settings gateway.Config) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan error, 1)
	go func() { ended <- gateway.Run(ctx, settings, quiet) }()
	return func() error { cancel(); return <-ended }
}

func drive(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	listen, release, err := devcluster.ReservePort(0)
	if err != nil {
		return err
	}
	defer release()
	vehicle, broker, stopBroker, err := startVehicle()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stopBroker()) }()
	site, err := startSite(ctx, 0, listen)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, site.Close()) }()
	settings := gateway.Config{Site: devcluster.Site, Servers: site.Addresses(), Listen: listen, Broker: gateway.Broker{URL: "mqtt://" + broker}}
	stopGateway := startGateway(ctx, settings)
	defer func() { err = errors.Join(err, stopGateway()) }()
	caller, err := client.New(site.Addresses())
	if err != nil {
		return err
	}
	defer caller.Close()
	fmt.Printf("Three servers, the gateway and an MQTT broker are up. The vehicle %s waits at stack-3.\n\n", vehicleName)

	receipt, err := caller.Send(ctx, &tesselv1.SendRequest{Subject: subject, Command: "append", Data: []byte(request)})
	if err != nil {
		return err
	}
	fmt.Println("An order to drop a container at crane-14 is saved, as commitment", receipt.Commitments[0])
	journal := &journal{client: caller}
	if err := journal.printUntil(ctx, "accepted"); err != nil {
		return err
	}
	vehicle.Step()
	if err := journal.printUntil(ctx, "lane-9"); err != nil {
		return err
	}
	fmt.Println("\nThe gateway stops, server s1 is killed, and the vehicle drives on to its end unheard.")
	err = stopGateway()
	site.Servers[0].Kill()
	vehicle.Step()
	vehicle.Step()
	fmt.Println("A new gateway starts. It has no disk.")
	if stopGateway = startGateway(ctx, settings); err != nil {
		return err
	}
	if err := journal.printUntil(ctx, "FULFILLED"); err != nil {
		return err
	}
	if vehicle.Drives() != 1 {
		return fmt.Errorf("the vehicle drove %d times", vehicle.Drives())
	}
	fmt.Println("\nThe commitment is fulfilled, and the vehicle drove once.")
	return nil
}
