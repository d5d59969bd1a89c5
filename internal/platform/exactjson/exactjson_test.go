package exactjson_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessel-freight/tessel/internal/platform/exactjson"
)

func unmarshal[T any](data []byte) (*T, error) {
	again := new(T)
	if err := json.Unmarshal(exactjson.JSON(data), again); err != nil {
		return nil, err
	}
	return again, exactjson.Patch(data, again)
}

func roundTrip[T any](t *testing.T, value T) T {
	t.Helper()
	data, err := exactjson.Marshal(&value)
	require.NoError(t, err)
	again, err := unmarshal[T](data)
	require.NoError(t, err, "%s", data)
	require.Equal(t, value, *again, "%s", data)
	return *again
}

func amsterdam(t *testing.T) *time.Location {
	zone, err := time.LoadLocation("Europe/Amsterdam")
	require.NoError(t, err)
	return zone
}

type job struct {
	Name string
	Tags [2]string
	Next *job `json:"next,omitempty"`
}

func TestAPlainValueIsPlainJSON(t *testing.T) {
	data, err := exactjson.Marshal(&map[time.Time][]job{time.Unix(0, 0).UTC(): {{Name: "a", Next: &job{Name: "b"}}}})
	require.NoError(t, err)
	require.JSONEq(t, `{"1970-01-01T00:00:00Z": [{"Name": "a", "Tags": ["", ""], "next": {"Name": "b", "Tags": ["", ""]}}]}`, string(data))
}

func TestWhatJSONLosesComesBack(t *testing.T) {
	type stamp struct{ time.Time }
	type lossy struct {
		Raw     []json.RawMessage
		IPs     []net.IP
		Text    map[string][]string
		Number  json.Number
		Times   map[time.Time]map[time.Time]stamp
		List    *[]int
		Deep    **map[int]int
		Null    *json.RawMessage
		Omitted []int          `json:",omitempty"`
		Map     map[string]int `json:"m,omitempty"`
		Zero    float64        `json:",omitempty"`
		Unset   *time.Time     `json:",omitzero"`
	}
	local, null := time.Unix(1_800_000_000, 5), json.RawMessage("null")
	again := roundTrip(t, lossy{
		Raw:  []json.RawMessage{nil, []byte("null"), []byte(`{ "a": "<" }`), []byte("1")},
		IPs:  []net.IP{nil, {}, {10, 0, 0, 1}, net.IPv4(10, 0, 0, 1)},
		Text: map[string][]string{"é"[:1]: {"", "€"[:2]}, "*": {"\xff"}},
		Times: map[time.Time]map[time.Time]stamp{local: {
			local:                      {local.In(amsterdam(t))},
			local.Add(time.Hour).UTC(): {local.In(time.FixedZone("odd", 3601))},
		}},
		List: new([]int), Deep: new(new(map[int]int)), Null: &null,
		Omitted: []int{}, Map: map[string]int{}, Zero: math.Copysign(0, -1), Unset: new(time.Time),
	})
	require.True(t, math.Signbit(again.Zero))
	require.Equal(t, "Europe/Amsterdam", again.Times[local][local].Location().String())

	sum := roundTrip(t, []*big.Float{new(big.Float).SetPrec(200).SetMode(big.ToZero).SetInt64(1)})[0]
	require.EqualValues(t, 200, sum.Prec())
}

type yard struct {
	Current *job
	Tag     *string
	Recent  []job
	Jobs    []job
	ByName  map[string]*job
	Twin    map[string]*job
}

// changes writes through every reference in turn, and says what the whole then looks like.
func (y yard) changes() (seen []string) {
	look := func() {
		data, _ := json.Marshal(y)
		seen = append(seen, string(data))
	}
	change := func(j *job) {
		for ; j != nil; j = j.Next {
			j.Name += "!"
			look()
		}
	}
	change(y.Current)
	*y.Tag += "?"
	for i := range y.Recent {
		change(&y.Recent[i])
	}
	for i := range y.Jobs {
		change(&y.Jobs[i])
	}
	for i := range 4 {
		change(y.ByName[fmt.Sprint(i)])
	}
	y.Twin["new"] = nil
	look()
	return seen
}

func TestWhatWasSharedIsSharedAgain(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		y := yard{Jobs: make([]job, 4), ByName: map[string]*job{}, Twin: map[string]*job{}}
		all := []*job{{}, {}, {}, &y.Jobs[0], &y.Jobs[1], &y.Jobs[2], &y.Jobs[3]}
		random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		pick := func() *job { return all[random.IntN(len(all))] }
		for i, j := range all[1:] {
			if random.IntN(2) == 0 {
				j.Next = all[random.IntN(i+1)]
			}
		}
		from := random.IntN(4)
		y.Current, y.Tag, y.Recent = pick(), &pick().Tags[random.IntN(2)], y.Jobs[from:from+random.IntN(5-from)]
		for i := range 4 {
			y.ByName[fmt.Sprint(i)] = pick()
		}
		if random.IntN(2) == 0 {
			y.Twin = y.ByName
		}
		again := roundTrip(t, y)
		require.Equal(t, y.changes(), again.changes(), "seed %d", seed)
	}
}

// Whether append moves a slice, or writes over another's elements, goes by its capacity.
func TestSlicesThatShareMemoryGrowAsTheyWouldHave(t *testing.T) {
	type route struct {
		Parts   map[int][]int
		Current *int
		Stops   []int
	}
	grow := func(r route) (seen []string) {
		for step := range 12 {
			if part := step % 3; part < 2 {
				r.Parts[part] = append(r.Parts[part], -step)
			} else {
				r.Stops = append(r.Stops, -step)
			}
			*r.Current += 100
			seen = append(seen, fmt.Sprint(r.Parts, r.Stops, *r.Current))
		}
		return seen
	}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		memory := random.Perm(1 + random.IntN(9))
		stops := 1 + random.IntN(len(memory))
		cut := func(from, to int) []int { return memory[from : to : to+random.IntN(len(memory)-to+1)] }
		r := route{Parts: map[int][]int{}, Current: &memory[random.IntN(stops)], Stops: cut(0, stops)}
		for part := range random.IntN(3) {
			from := random.IntN(stops)
			r.Parts[part] = cut(from, from+1+random.IntN(stops-from))
		}
		again := roundTrip(t, r)
		require.Equal(t, grow(r), grow(again), "seed %d", seed)
	}
}

func TestAZoneThatNeverChangesKeepsItsAbbreviation(t *testing.T) {
	zone, err := time.LoadLocation("Etc/GMT+5")
	require.NoError(t, err)
	at := time.Unix(1_800_000_000, 0).In(zone)
	require.Equal(t, at.String(), roundTrip(t, at).String())
}

func TestWhatCannotComeBackIsNotStored(t *testing.T) {
	type inward struct {
		A int
		P *int
	}
	type day struct{ time.Time }
	self, numbers, at := new(inward), []int{1, 2, 3}, time.Unix(1_800_000_000, 0)
	self.P = &self.A
	for why, value := range map[string]any{
		"a time as a key must be in UTC": &map[time.Time]int{at.In(amsterdam(t)): 1},
		"would not be found again":       &map[day]int{{at.In(amsterdam(t))}: 1},
		"two of its keys":                &map[string]int{"\xfe": 1, "\xff": 2},
		`at ["P"] shares memory`:         self,
		`at ["1"] shares memory`:         &[][]int{numbers[:2], numbers[1:]},
	} {
		_, err := exactjson.Marshal(value)
		require.ErrorContains(t, err, why)
	}
}

func FuzzPatch(f *testing.F) {
	jobs := []job{{Name: "\xff"}, {}}
	data, err := exactjson.Marshal(&yard{Current: &jobs[1], Recent: jobs[1:], Jobs: jobs, ByName: map[string]*job{"\xff": &jobs[0]}})
	require.NoError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		require.NotPanics(t, func() { _, _ = unmarshal[yard](data) })
	})
}

func BenchmarkMarshal(b *testing.B) {
	y := yard{ByName: map[string]*job{}}
	for i := range 1000 {
		y.Jobs = append(y.Jobs, job{Name: fmt.Sprint("K-", i), Tags: [2]string{"reefer", "east"}})
		y.ByName[fmt.Sprint(i)] = &job{Name: fmt.Sprint("K-", i), Tags: [2]string{"reefer", "east"}}
	}
	for name, marshal := range map[string]func(any) ([]byte, error){"json": json.Marshal, "exact": exactjson.Marshal} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := marshal(&y)
				require.NoError(b, err)
			}
		})
	}
}

func TestWhatLiesInASlicesRoomIsThereAgain(t *testing.T) {
	type parts struct {
		Slices [3][]int
		Last   *int
	}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		route := []int{1, 2, 3, 4, 5, 6, 7}
		live := parts{Last: &route[6]}
		for i := range live.Slices {
			live.Slices[i] = route[2*i : 2*i+random.IntN(3) : 2*i+2+random.IntN(6-2*i)]
		}
		again := roundTrip(t, live)
		for step := range 6 {
			i := random.IntN(len(live.Slices))
			live.Slices[i], again.Slices[i] = append(live.Slices[i], -step), append(again.Slices[i], -step)
			require.Equal(t, live, again, "seed %d", seed)
		}
	}
}

// code is written as it is when it is a map's key, and still read by its own method.
type code string

func (c code) MarshalText() ([]byte, error) { return []byte("#" + c), nil }

func (c *code) UnmarshalText(text []byte) error {
	if string(text) == "bad" {
		return errors.New("no such code")
	}
	*c = code(strings.TrimPrefix(string(text), "#"))
	return nil
}

func TestAStringKeyWithItsOwnTextComesBackOrIsNotStored(t *testing.T) {
	roundTrip(t, map[code][]int{"#a": make([]int, 1, 4), "b": nil, "#": {}})
	for _, value := range []map[code]int{{"a": 1, "#a": 2}, {"##a": 1, "#a": 2}, {"bad": 1}} {
		_, err := exactjson.Marshal(&value)
		require.Error(t, err, "%v", value)
	}
}
