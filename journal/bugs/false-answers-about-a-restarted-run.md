# Two false answers about a run that restarted in an outage

**Found by** the search of meetings, once it checked who hears and reads whom in an outage.

**How it showed.** Its line was called lost at its kick, and saved after the unban that followed. And when it left, its mute was `refused`, though everyone went on obeying it.

**Cause.** A kick ends only the run that the log lists. And only an order that had been offered to a host counted as sent.

**Fix.** Both are now `unknown`. The line becomes `saved` if it is.

**Tests.** `ServerDown.NoLineIsCalledLostThatARestartedAuthorSavesAfterItsUnban` and `.AMuteThatIsObeyedIsNotRefusedAsItsRestartedAuthorLeaves`.

**Cost.** Without an unban, such a line stays `unknown`.
