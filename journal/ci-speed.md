# Making CI quick without dropping a check

CI took 40 minutes on 32 cores, and every piece of work paid that several times. Its stages ran one after another, so most cores
waited: one sanitized simulator test took 616 s on one thread, and the tests of real processes ran eight at a time, twice.

The figures are CPU-seconds on five cores of a machine whose other cores were busy. The same compile varied by up to a third between runs.

## What each change gains by itself

| change | measured on | before | after |
| --- | --- | --- | --- |
| Test bodies at `-O0` | three story files | 37.9 | 24.4 |
| Precompiled library headers, in tests | the same three, at `-O3` | 37.9 | 26.7 |
| Both | the same three | 37.9 | 28.5, which is noise: one of them took 7.6 and 7.3 at `-O0`, and 5.9 and 4.6 with both |
| Precompiled standard headers, in the core | three files at `-O3` | 18.7 | 11.1 |
| ccache, in a second checkout | one file of each target, with both precompiled headers | 102 | 26, with 4 of 32 missed |
| clang-tidy kept to our code | a story file | 21.0 | 9.7 |
| | `tree.cpp` | 15.9 | 8.9 |
| Spin once, not for each build | the models | 640 | 320 |
| Four threads for the longest simulator tests | | | no CPU saved; see the last section for why it gained little |

The four misses are tests that are compiled with the path of their checkout. The Spin figure is an earlier one, and was not measured again.

## One scheduler

Ninja 1.11 and CTest 3.25 do not share Make's job slots. Makefile builds would, but CTest and pytest still would not, and a scheduler of
our own would have to start every compiler and test. So the kernel does it: four lanes of stages each use every core, at three priorities.
The sanitized build and its tests are the longest chain, and come first. clang-tidy has short jobs and no timeouts, so it fills the gaps.
mypy was in that lane at first, and its 25 s took 513, so the one-core linters now run beside the lanes at full priority.
The cost is memory, since up to four jobs a core can be running.

A fuzzer's budget is wall time, so the fuzzers run by themselves. In a lane they would have searched less without anyone seeing it.

## Tests of real processes

They mostly wait. 649 of them took 2632 s, and 0.22 of a core on average. A test with two or three browsers takes about two cores, and the
sanitized meeting client makes that nearly three. One number of tests at once cannot suit both, so each test has a weight of about twice its
average use, and both builds draw on one budget. pytest-xdist 3.1 hands out tests in large batches, which would give all the longest to one
worker. Its `loadgroup` mode hands them out singly.

Six at a time on three cores, beside simulator runs, three tests failed. Two are limits on time that no starved machine can keep: a gap of 628 ms among 32 peers,
and a frame missing at a GStreamer player. The first now has six cores to itself. The third was [a real bug](bugs/frozen-speaker-sends-its-backlog.md).

We expected to replace many sleeps with waits for events, and replaced none. Those that we read either watch for something not to happen,
or let a timer run out that no event tells of, or are themselves the limit that is tested, so that a wait would loosen it.

## clang-tidy

Its profile showed no one slow check. Version 14 matches every check against every declaration, GoogleTest's and the standard library's too,
and then discards what it found there. `tools/tidy_scope.cpp` narrows that walk. To see whether it hides anything, we turned on six whole
families of checks for three sources and a file of planted mistakes, and compared 4,191 findings. One was lost:
`bugprone-forward-declaration-namespace` needs to see the libraries' classes. They are now walked too, which costs about a second a file,
and the planted file's findings are all back. `tests/lint/planted.cxx` keeps watch on that.

## What did not help

The sanitizers slow the simulator ten to thirteen times, and the profile is flat. On two simulator tests:

| sanitized build | running | building the simulator and its tests |
| --- | --- | --- |
| GCC at `-O1` | 24.3, and 19.0 beside clang's | 857, of which a few files came from the cache |
| GCC at `-O2` | 20.7, beside the 24.3 | 1,194 |
| clang 14 at `-O1` | 17.9 | 773 |

We had guessed that clang would halve it. `-O2` gives back in the build about half of what it saves in the tests.

Precompiling `story.h` too took a story file from 5.1 to 3.3, which is about 300 for both builds. The last section of this file has the result.

We suspected that the linker was giving the core the test bodies' unoptimised copies of inline functions. Linking the optimised libraries
first made two sanitized stories no quicker (17.5 against 15.2). ccache's depend mode saved nothing that we could measure on a cold cache.

## Sanitizing with clang

The flat profile hid one cause. We built the simulator seven ways, and ran the `bottleneck` scenario in each six times on a quiet machine.

| build, at `-O1` unless it says otherwise | CPU-seconds, median | to build |
| --- | --- | --- |
| GCC 12 | 33.5 | 1,194 |
| with UBSan trapping in place of reporting | 32.4 | 1,093 |
| and more early inlining | 29.9 | 1,168 |
| trapping, at `-O2` | 29.2 | 1,415 |
| without UBSan's four checks of pointers | 27.5 | 926 |
| without the check for use after scope | 19.4 | 992 |
| **clang 14, trapping** | **17.4** | 1,264, without precompiled headers |

Nearly half of the time went into poisoning and unpoisoning temporaries, such as each `Duration` that is passed by reference. GCC seems to mark them
before it inlines. clang marks only what is left after inlining, but UBSan's reports take the address of every object that they check, so all were left.
That explains why clang alone, and trapping alone, had each gained nothing. Together they halve the time with no check dropped.
Only the four checks of pointers trap in the build that we kept. Five planted mistakes, among them a use after scope, are all still caught.
The whole suite gained less than that one scenario: 8,300 CPU-seconds against 10,500, though with more tests and on a busier machine.

## The last minute that was cheap

A cold run at 9df6e960 took 1,134 s on CI's machine. One library test, which sends 101,000 lines, took 58 to 64 s while the next longest of its phase took 12,
so 30 cores waited for it. It now runs beside the tests of real processes.

We also tried shorter stacks for AddressSanitizer's record of each allocation, on four searched calls, four times each. The default took 2.5 to 3.2 s,
five frames 2.6 to 3.0, and two frames 2.4 to 2.9. With none it was about a fifth quicker, but with fewer than two a planted leak is no longer reported.
We kept the default. The simulator's own profile is flat, with no function over 3%.

Fifteen minutes would need about 6,000 CPU-seconds less, or CPU-bound work beside the tests of real processes. The first drops checks, and the second
takes away the quiet machine that those tests need.

## Where the time was before that

The aim of 15 minutes is missed. A whole run at b1a08db9 took 1,134 s on 32 cores, in a fresh clone whose ccache held about half of the objects.
The machine's host took up to a fifth of its CPU at times. An earlier run on another machine, with a cold cache and packages to install, was stopped
after 1,300 s with its first phase unfinished. We had estimated 17 to 18 minutes for a cold run, which was too low.

| phase | wall seconds | its largest stages, in CPU-seconds |
| --- | --- | --- |
| CPU-bound work | 770 | Sanitized tests 7,760; clang-tidy 3,178; sanitized build 2,023 (4,100 cold); release build 1,976 (3,600 cold); WebAssembly 1,588 |
| Fuzzers, and C++ tests in real time | 33 | 265 in all |
| Tests of real processes, in both builds | 331 | 3,092 in all |

Threads did less than we expected. The sanitized `meetings` scenario still took 739 s on that busy machine, and `bursts` 618 s. Each has only
three to five groups of calls, and probably one large call takes most of the time. With the build before them, they are as long as the whole first phase.

What is left to try, largest first:

- Let clang-tidy run on into the real-time phases at idle priority, which leave about half of the cores unused. It could disturb them.
- Build `sim_tests` first, and start its two longest tests while the rest is being built.
- Precompile `story.h`, and the fuzzers' headers. clang needs `-pthread -Xclang -fno-pch-timestamp` for that.

## Precompiling story.h

The 125 files of stories were a third of every build, and any edit to a header of the log rebuilt them all. We compiled eight of them
four ways at `-O0`, side by side on a quiet machine, once each.

| way | CPU-seconds for eight files |
| --- | --- |
| GCC, with only other projects' headers precompiled | 51 |
| GCC, with `story.h` precompiled too | 31 |
| clang, with `story.h` precompiled | 12 |
| GCC, all eight as one source | It did not compile, since two files used one name in their anonymous namespaces. |

clang gains more because it can instantiate templates in the precompiled header. So `story.h` is precompiled in every build, and the
quick build uses clang. In a whole quick build the stories fell from 773 CPU-seconds to 235. The core rose from 335 to 481, since clang is slower there,
and the sum fell from 2,600 to 2,000. Hiding the messages from `story.h` would not have helped much: the stories also need `Peer` and the simulator, which
include most of the core.

## When the product had grown by a third

With groups, upgrades, the SDK and simulated tabs, a run took 1,680 s, of which about ten minutes were the tests of real processes. Each
option below was tried alone. Programs that were compared ran at the same time on one core, since runs on different cores of this machine
differed by more than the gains.

| option | measured on | before | after | kept |
| --- | --- | --- | --- | --- |
| The optimised libraries are linked before the tests' bodies | eleven sanitized stories of a host's loss, CPU-seconds | 10.7 | 8.7 | yes |
| The same | one long story in the quick build | 7.3 | 6.5 | |
| clang 19 at `-O2` in place of clang 14 at `-O1` | the eleven stories | 12.9 | 12.5 | no |
| The core's six commonest headers are precompiled | ten sources, sanitized | 33.8 | 25.9 | no |
| The same under GCC | the ten, optimised | 28.8 | 31.0 | no |
| Up to eight sources of a folder are compiled as one | three folders, sanitized | 85.6 | 59.0 | no |
| clang-tidy reads a precompiled `story.h` | two stories | 26.4 | 17.4 | no |
| Most browser tests run against one build only | tests in the optimised build's run | 1,273 | 1,145 | yes |

We had dismissed the order of linking once before, as the section "What did not help" says, with GCC and runs on different cores. This time
the profile showed `std::span::size()` as a function of its own, and 12 to 18% of all samples lay in code that came from the tests' objects.

Precompiling the core's headers broke at least three sources, whose own names, such as `Request` and `Encoder`, then met those of headers that
they do not include. Compiling sources together has the same weakness. Either would fail only in CI, long after the edit, to save about
2% of a run. The precompiled header for clang-tidy would save as little.

The browser tests ran twice with the same page, once against each build of the server. They now run against the sanitized server, which is
the slower and the more watchful one. Four files of them still run against both.

## Leaving volume to one build

In the quick build, the tests on virtual time took 3,000 CPU-seconds, and a dozen suites had 1,200 of them. Those play every shipped scenario, measure a rate over many calls, or repeat a flood on sixteen seeds. A run that tests both builds now leaves most of them to the optimised one, and keeps a sample of each kind under the sanitizers. The WebAssembly build skips the same kinds of story.

| CPU-seconds | before | after, with about forty more tests |
| --- | --- | --- |
| Sanitized tests | 9,802 | 8,821 |
| WebAssembly tests, with their build | 3,682 | 3,232 |

The gain is a third of what we had estimated from the quick build. Each figure is of one run, on different days, and the product changed between them.

This does drop checks, since a memory error that only a skipped workload reaches is now found only by `make sanitize`. We did not compare coverage. We kept the random tests and the slices of the search under the sanitizers, and in the first run those slices found a conversion of infinity to a duration.

We did not let clang-tidy run beside the tests of real processes, because those wait for a calm machine. A cold run has not been timed since. With everything built, a run takes 1,137 s. The saving is about 45 s of 1,668, so a cold run still misses 25 minutes.
