# A forgotten guest reads behind a locked door

**Found** by a test from outside, with 1,030 visitors.

**How it showed.** A guest of long ago could not be kicked, as the call no longer knew him. The keeper still did, and gave him new chat behind a locked door.

**Cause.** The ledger remembers 1,024 people and the keeper 2,048, and each forgot by itself.

**Fix.** The join that makes the ledger forget someone tells the keeper to. People whom 0.5.0 had already forgotten stay on the keeper's list.

**Test.** `KeepersList.ForgetsWhomTheLedgerForgets`.

**Cost.** One more kind of change in the keeper's log.
