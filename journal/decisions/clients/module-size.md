# The size of the page's module

**Problem.** The page runs the Go viewer as WebAssembly, and the first build was 892 kB with Brotli. At 1 Mbps that is 7.4 s before anything is dialled, and a first visit should have a picture in 6.
We aimed for 500 kB. Go has to remain the only tool, which rules out TinyGo and `wasm-opt`.

## What each import costs

Each row is a module of one function that calls the package, built by Go 1.26.8 with `-s -w`, and compressed with Brotli at its best.

| | kB | over an empty module |
|---|--:|--:|
| empty: the runtime | 421 | |
| `math/rand/v2`, `encoding/binary`, `strings`, `strconv` | 422 to 435 | 1, 4, 8, 14 |
| `net/netip`, for one type | 446 | 25 |
| `time`, for `Duration.String` | 465 | 44 |
| `fmt`, imported and never called | 491 | 70 |
| `fmt`, called | 557 | 136 |
| `klauspost/reedsolomon`, which imports `fmt` and `flag` | 668 | 247 |
| `encoding/json` | 683 | 262 |

So it is not enough to leave a function uncalled. The linker keeps whatever a package's initialisation can reach. And the runtime alone left 79 kB for everything else.

## What we did

| | kB |
|---|--:|
| the first build | 892 |
| no `encoding/json`, `fmt` or `reedsolomon` | 622 |
| no `net/netip` | 598 |
| the runtime compiled without inlining | 570 |
| one data segment in place of 51,000 | 523 |
| the player has grown | 528 |
| no files or lines for the standard library's code | 492 |
| the player has grown again | 502 |
| nor that code's arguments and file names, nor any table of where a signal may preempt | 497 |

- **JSON.** A viewer writes five small messages and reads three. Binary ones would have been the least code, but the bytes on the wire had to stay. We recall no library that both reads and writes without
  `fmt` or `encoding/json`, and measured none. So `tinyjson` takes fields that are listed by hand, and tests hold it to `encoding/json` byte for byte. Every Go viewer uses it, not only the browser's: else the page would run code that the lab does not.
- **Parity** needs only multiplication in GF(256). Without assembly the library builds a table of 32 MB for that. A browser gets one of 64 kB, and a test compares every product.
- **Inlining.** We expected it to make no difference after compression. Without it the module is larger as it runs and smaller as it is sent.
- **The segments** were the surprise, found by compressing each section alone. The data came to 253 kB, and the same bytes laid flat to 199. Go's linker skips each run of zeros by starting a new segment, and their offsets do not compress.
- **The lines.** Only a panic's report reads them. It still names every function, and gives our own files and lines. We had first put this aside, supposing that the names had to go too. The table's form has not changed since Go 1.20, and a test reads the result with `debug/gosym`.
  Trying a panic showed that a library traps and never exits, so the page had been left with a dead module. It now falls back to plain WHEP.

Reports of `sim` on `relay-faults`, `long-lossy` and `every-fault` were the same to the byte before and after the first step. The others change nothing outside a browser.

Later, `failover` was compiled without inlining too, which saved 2.8 kB and paid for [its rules for a jam](../../bugs/shared-links/bug-35-redials-fill-the-way-back.md). The same for `tinyjson` saved 4 kB, and for `control` 2.

## What we left

Each of these costs more than the tenth of a second that it saves:

| | saves, kB | |
|---|--:|---|
| no inlining in our own packages either | 9 | every packet pays for the calls |
| `GOEXPERIMENT=nogreenteagc` | 8 | a switch that is meant to be temporary |
| no bounds checks in the runtime | 5 | a fault there would go unnoticed |

## The rest of a first visit

In Chromium at 1 Mbps and a round trip of 50 ms (`scenarios/field-first-visit.yaml`), one run of each:

| | first picture |
|---|--:|
| the module at 525 kB | 7.22 s |
| the lab mended | 5.89 s |
| scripts compressed, and all named in the page so that none waits for its importer | 5.76 s |

The first figure was the lab's fault. Chromium asks for Brotli only over HTTPS, which a drill only pretends to be, so it got 700 kB of gzip. A real page cannot run the module without HTTPS. The drill's proxy now asks for Brotli, and decodes it on the browser's side of the link.
A proxy in the field that strips Brotli would cost that 1.3 s again. Of what is left, 4.6 s is the module, and 0.5 s the session and its first keyframe. Dialling during the download would hide most of that, but would need a decision in JavaScript.
