# Two accounts of one name shared a browser's member

**Found by** a test from outside, in Chromium.

**Symptom.** The second Alex at a school's computer was offered the first one's minutes, and her own grant was refused.

**Cause.** The page kept one member for each name. A grant is for a device, so the device was chosen before the account was known.

**Fix.** If an account has used that name in this browser, the page first asks for a grant for a new device, and learns the account from it. A newcomer joins with that device. Someone who has been here is then asked for a grant for her own. The preview offers an account's minutes only after the same question. Nothing changes in what is stored, except that a second account's key has the account after the name.

| option | verdict |
| --- | --- |
| The application names the account | Every existing application would keep the bug. |
| Ask for the stored device first, and again if the account differs | It saves a request for those who return. But the manual tells a backend to note each device beside the account that it signs for, so it would note the first Alex's device as the second's. |
| **Ask for a new device first** | Chosen. |

**Cost.** Someone who returns makes one more request to the backend, and a frame's preview another.

**Test.** `test_two_accounts_of_one_name_share_a_browser_and_nothing_else`.
