# `Behind` missed a refusal in a pipeline that posts to two channels

**State:** fixed

**Found** by a model-run tester. One pipeline posted to a channel in slow mode and to another. The slow channel's third post was saved after its second had been refused.

**Cause.** The walk along the chain stopped at the nearest open send, whatever its channel. It also failed a send for another channel's refusal.

**Fix.** The walk passes over other channels' sends. A failed send stays in the chain, unless the next one fails in the same channel. Those that failed only for an earlier one are unlinked, so a chain does not grow while its channel is blocked.

**Cost.** A send walks over the open and failed sends to other channels, back to the last one to its own.

**Test.** `TestBehindTiesEachChannelOfAPipelineByItself`.
