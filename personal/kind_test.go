package personal_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel"
	"github.com/tessel-freight/tessel/api/tesselv1"
	"github.com/tessel-freight/tessel/personal"
	"github.com/tessel-freight/tessel/tesseltest"
)

type Admit struct{ Driver, Mate personal.Value }

var (
	gates   = tessel.Define[Admit]("gate")
	arrived = tessel.Event(gates, "arrived", func(last *Admit, a Admit) { *last = a })
	badge   = tessel.Action[Admit, personal.Value](gates, "badge", nil)
	admit   = tessel.Command(gates, "admit", func(d *tessel.Decision, _, a Admit) error {
		arrived.Record(d, a)
		badge.Owe(d, a.Driver)
		return nil
	})
)

func TestAKindKeepsValuesWithNoKeyAndRefusesPlainText(t *testing.T) {
	sent := Admit{Driver: encrypter(t, new(personal.MemoryStore), "p").Encrypt("r", "a name")}
	tesseltest.Run(t, []tesseltest.Kind{gates}, func(t *testing.T, site *tesseltest.Site) {
		gate := gates.Subject(tesseltest.SiteName, "3")
		tesseltest.Send(site, admit, gate, sent)
		_, err := site.Send(t.Context(), &tesselv1.SendRequest{Subject: gate, Command: "admit", Data: []byte(`{"Driver":"a name"}`)})
		require.Equal(t, "invalid", tessel.RefusalCode(err))
		require.NotContains(t, err.Error(), "a name")
		site.Crash()
		require.Equal(t, sent, tesseltest.State(site, gates, gate))
	})
}

func Example() {
	ctx, keys := context.Background(), new(personal.MemoryStore)
	driver, err := personal.For(ctx, keys, "p-7f3a")
	if err != nil {
		log.Fatal(err)
	}
	name := driver.Encrypt("visit-7", "a name")
	fmt.Println(name.Decrypt(ctx, keys))
	fmt.Println(personal.Erase(ctx, keys, "p-7f3a"))
	_, err = name.Decrypt(ctx, keys)
	fmt.Println(errors.Is(err, personal.ErrErased))
	// Output:
	// a name <nil>
	// <nil>
	// true
}
