package tessel_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/client"
)

type (
	Gate  struct{ Truck string }
	Admit struct{ Truck string }
)

var (
	gates   = tessel.Define[Gate]("gate")
	arrived = tessel.Event(gates, "arrived", func(g *Gate, a Admit) { g.Truck = a.Truck })
	left    = tessel.Event(gates, "left", func(g *Gate, _ struct{}) { g.Truck = "" })

	lift = tessel.Action(gates, "lift", func(d *tessel.Decision, _ Gate, _ tessel.Outcome[Admit]) {
		left.Record(d, struct{}{})
	})

	admit = tessel.Command(gates, "admit", func(d *tessel.Decision, g Gate, a Admit) error {
		if g.Truck != "" {
			return tessel.Refuse("busy", "%s is in the gate", g.Truck)
		}
		arrived.Record(d, a)
		lift.Owe(d, a, tessel.Deadline(d.Now().Add(time.Minute)))
		return nil
	})
)

// A kind can be hosted once each of its actions has a performer.
func ExampleKind_Bind() {
	_, err := gates.Bind()
	fmt.Println(err)

	hostable, err := gates.Bind(lift.With(tessel.Performer[Admit]{
		Do: func(_ context.Context, call tessel.Call[Admit]) ([]byte, error) {
			log.Println("lifting the barrier for", call.Payload.Truck, "under key", call.IdempotencyKey)
			return nil, nil
		},
	}))
	fmt.Println(hostable != nil, err) // Pass it to server.Run or worker.Run.
	// Output:
	// tessel: kind "gate": action "lift" has no performer; give it one with Bind
	// true <nil>
}

func ExampleCommandType_Send() {
	c, err := client.New([]string{"127.0.0.1:7411"})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()

	ctx, gate := context.Background(), gates.Subject("north", "3")
	_, receipt, err := admit.Send(ctx, c, gate, Admit{Truck: "NL-42"}, tessel.RequestID("visit-7"))
	fmt.Println(receipt.GetStatus(), tessel.RefusalCode(err))

	state, position, err := gates.Load(ctx, c, gate)
	fmt.Println(state.Truck, position, err)
}

func ExampleCommandType_Request() {
	request, _ := admit.Request(gates.Subject("north", "3"), Admit{Truck: "NL-42"}, tessel.Queue(time.Minute))
	fmt.Println(request.Subject, request.Command, string(request.Data), request.QueueSeconds)
	// Output: north/gate/3 admit {"Truck":"NL-42"} 60
}

// An event that was renamed, and whose weight went from tonnes to kilograms.
func ExampleUpgrade() {
	type WeighedV1 struct{ Tonnes int }
	type Weighed struct{ Kilograms int }

	scales := tessel.Define[Weighed]("scale")
	weighed := tessel.Event(scales, "weighed", func(last *Weighed, w Weighed) { *last = w },
		tessel.Alias("measured"), tessel.Version(2),
		tessel.Upgrade(1, func(old WeighedV1) Weighed { return Weighed{old.Tonnes * 1000} }))

	fmt.Println(weighed.Decode(&tessel.Entry{Events: []*tesselv1.Event{
		{Type: "measured", Version: 1, Data: []byte(`{"Tonnes": 24}`)},
		{Type: "weighed", Version: 2, Data: []byte(`{"Kilograms": 23950}`)},
	}}))
	// Output: [{24000} {23950}] <nil>
}
