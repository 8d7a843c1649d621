# Whoever had just left was forgotten first

**Found by** a test from outside.

**How it showed.** In a call that had had 1,024 people, a pest left, and could not be kicked a second later.

**Cause.** The ledger forgot all who had said goodbye before any who were dropped, and otherwise went by their joins.

**Fix.** Under the latest rules it forgets whoever left first. No host can mend this under earlier rules, since every member must forget the same device.

**Tests.** `Listed.InAFullLedgerIsWhoeverLeftLast`, which is expected to fail under the earlier rules.

**Cost.** About eight bytes in a snapshot for each absent device.
