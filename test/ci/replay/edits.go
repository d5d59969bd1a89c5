package replay

import _ "embed" // for the two files that the overlay adds

// goRelease is the release of Go whose runtime was read for sources of chance.
const goRelease = "go1.26"

var (
	//go:embed runtime.go.txt
	runtimeFile string
	//go:embed maps.go.txt
	mapsFile string

	added = map[string]string{"runtime/replay.go": runtimeFile, "internal/runtime/maps/replay.go": mapsFile}
)

// An edit replaces a text that a file of the runtime must have just so many times.
type edit struct {
	file     string
	times    int
	old, new string
}

func after(file, text, more string) edit { return edit{file, 1, text, text + "\n" + more} }

func hashes(file string, times int) edit {
	return edit{"internal/runtime/maps/" + file, times, "typ.Hasher(", "hashKey(typ, "}
}

var edits = []edit{
	// Where a process and a bubble begin, and where goroutines switch.
	{"runtime/proc.go", 1, "if procresize(procs) != nil {", "if procresize(replayInit(procs)) != nil {"},
	{"runtime/synctest.go", 1, "bubble := &synctestBubble{", "defer replayStop(replayStart())\nbubble := &synctestBubble{"},
	after("runtime/proc.go", "func execute(gp *g, inheritTime bool) {", "if replay.inBubble { replayNote(gp) }"),

	// All randomness comes from one stream. Hash keys are the same in every process.
	{"runtime/rand.go", 1, "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{1})"},
	{"runtime/rand.go", 1, "mp.cheaprand = rand()", "mp.cheaprand = bootstrapRand()"},
	after("runtime/rand.go", "func rand() uint64 {", "if replay.seeded && getg().m.p != 0 { return replayRand() }"),
	after("runtime/vgetrandom_linux.go", "func vgetrandom(p []byte, flags uint32) (ret int, supported bool) {", "if replay.seeded { return replayFill(p), true }"),
	{"runtime/select.go", 1, "j := cheaprandn(", "j := randn("},
	{"runtime/time.go", 1, "t.rand = cheaprand()", "t.rand = rand32()"},
	{"runtime/proc.go", 2, "j := cheaprandn(i + 1)", "j := randn(i + 1)"},
	{"runtime/proc.go", 1, "if randomizeScheduler && next &&", "if (randomizeScheduler || replayShuffles(gp)) && next &&"},
	{"internal/runtime/maps/map.go", 4, "m.seed = uintptr(rand())", "m.seed = uintptr(newSeed())"},

	// Preemption, a mutex's starvation, the scavenger and the collector all go by real time.
	after("runtime/proc.go", "func retake(now int64) uint32 {", "if replay.inBubble { return 0 }"),
	after("runtime/sema.go", "func internal_sync_nanotime() int64 {", "if replay.inBubble { return 1 }"),
	after("runtime/mgcscavenge.go", "func (s *scavengerState) wake() {", "if replay.seeded { return }"),
	{"runtime/proc.go", 1, "bubble.decActive()\n\t}\n\n\tschedule()", "bubble.decActive()\nif replay.inBubble { replayCollectIfDue() }\n}\nschedule()"},
	// A bubble leaves traces in the process, such as what a library sets up on first use, so tests run in the order of their source.
	after("testing/testing.go", "func (t *T) Parallel() {", `if os.Getenv("`+Variable+`") != "" { return }`),

	// A pointer is hashed by a serial number, and not by its address.
	{"runtime/alg.go", 1, "h uintptr) uintptr {\n\tif t.TFlag&abi.TFlagRegularMemory != 0 {", `h uintptr) uintptr {
	if k := t.Kind(); k == abi.Pointer || k == abi.Chan || k == abi.UnsafePointer {
		serial := replaySerial(*(*uintptr)(p))
		return memhash64(noescape(unsafe.Pointer(&serial)), h)
	}
	if t.TFlag&abi.TFlagRegularMemory != 0 && !t.Pointers() {`},
	{"runtime/mheap.go", 1, "case _KindSpecialBubble:", "case _KindSpecialBubble, _KindSpecialSerial:"},
	hashes("map.go", 5), hashes("runtime.go", 3), hashes("runtime_fast32.go", 4), hashes("runtime_fast64.go", 4),
	hashes("table.go", 4), hashes("table_debug.go", 1),

	// Under the race detector Pebble formats a stack for each iterator, which takes a tenth of a day's CPU. It still reports one that leaks, and `go test -race` says where.
	after("runtime/debug/stack.go", "func Stack() []byte {", `var caller [1]uintptr
	runtime.Callers(2, caller[:])
	if runtime.FuncForPC(caller[0]-1).Name() == "github.com/cockroachdb/pebble/v2.(*fileCacheHandle).addReference" { return nil }`),
}
