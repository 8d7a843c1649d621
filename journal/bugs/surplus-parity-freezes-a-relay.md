# Surplus parity froze a relay

**The symptom.** One call of `search --seed 661401 --calls 10000` did not end. A debugger found its thread in `spare_datagrams`, which had been asked to protect 4,294,967,294 packets. A real member would have stood still for minutes.

**The cause.** A hop counts what a frame still needs as its missing packets less the rows of parity that have arrived. If more parity arrives than was needed, that count is negative. Every other caller checked for that, but `offer` did not, because parity cannot arrive before a frame has been offered. It can, though, if the hop gives the frame up at a change of picture and is then offered it again. The negative count became an unsigned one. Release 0.5.1 has the same line.

**The fix.** Such a frame gets no spare packets. `OneHop.AFrameThatIsOfferedAgainAfterSurplusParityNeedsNoSpares` does not end without it.
