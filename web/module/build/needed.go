package main

import (
	"context"
	"fmt"
	"regexp"

	"github.com/tetratelabs/wazero"
	"github.com/tetratelabs/wazero/api"
	"github.com/tetratelabs/wazero/experimental"
	"github.com/tetratelabs/wazero/imports/wasi_snapshot_preview1"
)

// rarelyRun matches the files of the collector, the scheduler, timers, tracing, profiling, panics and the printing of
// floats. A viewer calls into them only by allocating, or by dying. All else is sent first, whether or not it is run.
var rarelyRun = regexp.MustCompile(`^runtime/(mgc|trace|proc\.|panic\.|time\.|mprof|metrics|error\.|mcheckmark|sema\.|hexdump|profbuf|print\.|mcleanup|mfinal|netpoll|preempt|mwbbuf|symtabinl)` +
	`|^internal/(bisect|godebug)/|^internal/strconv/(ftoa|ctoa|decimal)`)

// everyday matches the functions of those files that a defer statement or package sync may call.
var everyday = regexp.MustCompile(`(?i)^runtime\.(.*defer|\(\*_panic\)|proc(un)?pin)|^(internal/)?sync`)

// neverRun matches those of them that run only for a trace, a CPU profile or a GODEBUG setting. The module can have none of those.
var neverRun = regexp.MustCompile(`^runtime/(trace(buf|stack|cpu|event|map|region|string|type|allocfree|status)|mcheckmark|profbuf)\.go|^internal/bisect/`)

// neverCalled matches those of other files that only read metrics, or start or end a trace.
var neverCalled = regexp.MustCompile(`^runtime\.(initMetrics|traceAdvance|StartTrace|StopTrace|ReadTrace|readTrace0)`)

// need is when a function is sent.
type need uint8

const (
	atOnce need = iota
	later
	never
)

// sortByNeed returns each function's.
func sortByNeed(wasm []byte, functions []function) ([]need, error) {
	ran, err := rehearse(wasm)
	needs := make([]need, len(functions))
	for i, f := range functions {
		switch {
		case ran[i], everyday.MatchString(f.name):
		case neverRun.MatchString(f.file), neverCalled.MatchString(f.name):
			needs[i] = never
		case rarelyRun.MatchString(f.file):
			needs[i] = later
		}
	}
	return needs, err
}

// rehearse starts the module and a wall of players that dial in vain, and returns the functions that ran, by their place in its code.
// That grows the stack and the heap as video would. The clocks and the random bytes are wazero's, which are the same in every run.
func rehearse(wasm []byte) (ran map[int]bool, err error) {
	ran, imported := map[int]bool{}, 0
	ctx := experimental.WithFunctionListenerFactory(context.Background(), experimental.FunctionListenerFactoryFunc(func(f api.FunctionDefinition) experimental.FunctionListener {
		if f.GoFunction() != nil {
			return nil
		}
		return experimental.FunctionListenerFunc(func(context.Context, api.Module, api.FunctionDefinition, []uint64, experimental.StackIterator) {
			ran[int(f.Index())-imported] = true
		})
	}))
	engine := wazero.NewRuntimeWithConfig(ctx, wazero.NewRuntimeConfigInterpreter())
	defer engine.Close(ctx)
	wasi_snapshot_preview1.MustInstantiate(ctx, engine)
	compiled, err := engine.CompileModule(ctx, wasm)
	if err != nil {
		return nil, err
	}
	imported = len(compiled.ImportedFunctions())
	if err := idleBrowser(ctx, engine, compiled); err != nil {
		return nil, err
	}
	viewer, err := engine.InstantiateModule(ctx, compiled, wazero.NewModuleConfig().WithStartFunctions("_initialize"))
	if err != nil {
		return nil, err
	}
	call := func(name string, arguments ...uint64) []uint64 {
		results, failure := viewer.ExportedFunction(name).Call(ctx, arguments...)
		if failure != nil && err == nil {
			err = fmt.Errorf("rehearsing %s: %w", name, failure)
		}
		return results
	}
	const players, text = 32, "camera\nhttps://relay"
	inbox := call("inbox")
	for id := uint64(1); id <= players && err == nil; id++ {
		viewer.Memory().WriteString(uint32(inbox[0]), text)
		call("start", id, api.EncodeF64(0), uint64(len(text)), api.EncodeF64(0))
		call("advance", id, api.EncodeF64(0), api.EncodeF64(0))
	}
	return ran, err
}

// idleBrowser gives a module a browser that does nothing.
func idleBrowser(ctx context.Context, engine wazero.Runtime, compiled wazero.CompiledModule) error {
	browser := engine.NewHostModuleBuilder("browser")
	for _, f := range compiled.ImportedFunctions() {
		if from, name, _ := f.Import(); from == "browser" {
			browser.NewFunctionBuilder().WithGoFunction(api.GoFunc(func(context.Context, []uint64) {}), f.ParamTypes(), f.ResultTypes()).Export(name)
		}
	}
	_, err := browser.Instantiate(ctx)
	return err
}
