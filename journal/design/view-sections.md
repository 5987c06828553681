# A view's sections: offer state, patches and the model

## Problem

A recall sent each store the whole catalogue: 70 kB with 600 offers, and 28 GB for 120,000 stores with 2,000, which exhausted the
replicas' memory. A catalogue that exceeded what a link carries at once never arrived, so the store kept serving a recalled offer.
Each `store.toml` held the catalogue too, 37 GiB in all. And one new field in an offer would have stopped every recall on 0.3.0.

## Design

A view is three shared sections, addressed by their hashes, and a personal part (ledger, checksum, witness) of about 150 bytes.

- **Formats.** `known` states the catalogue and model formats that a store decodes. Its defaults are those of 0.3.0, so `/v3` is only an
  alias. For format 1 the server removes unknown fields; a store of format 2 ignores them. A field that a store must not ignore, such
  as a cap, needs a new format, for whose predecessors `convert_catalogue` pauses the offer.
- **Patch.** A list of ranges of the base and of new bytes, with the result's tag, compressed once. The store needs no knowledge of the
  encoding, keeps fields that it does not know, and verifies the result. Bases are only a cache: a replica that lacks one sends everything.
- **Parts.** A patch travels in parts of at most 32 kB, by offset. That bounds a reply's memory, and how long a recall waits behind a download.
  A store finishes the patch that it began, and then gets a second one, because a script that changes prices would restart it for ever.
- **Offer state.** The offers that are not paused, grouped by their dates. It goes first and alone whenever the patch is not small. Its keys
  are offer numbers within an epoch, and 4-byte hashes of the IDs for a catalogue of another epoch or from `offers.initial`.
- **Complete views.** A store withholds offers at every reply, but accepts only a view that has its version's catalogue and model. So one
  version still means the same bytes everywhere. An acknowledgement with an incomplete view does not count, and the upload is repeated:
  after a restart, the store would otherwise decide from a view that lacks an acknowledged increment.
- **Non-interference.** `known` depends only on replies and their loss. A step's padding counts the decompressed and patched bytes, because a
  small reply can now cause much work.
- **`offers.initial`** is the compressed catalogue, hard-linked between the stores of a segment, and the base of the first patch. `store.toml`
  keeps an empty `[catalogue]` table, so 0.3.0 still reads it and its format version stays.

| | 0.3.0 | Now |
|---|---|---|
| A recall's body, with 600 or 2,000 offers | 70 kB, 233 kB | 163 and 167 bytes |
| Offer state of 10,000 offers with equal dates | | Under 150 bytes; about 4 bytes an offer by ID |
| 5,000 offers on a link that ends connections after 80 kB | Never arrive | Arrive; so do 1,000 at 12 kB |

## Options that were not built

| Option | Why not |
|---|---|
| The offer state at the start of one long reply, read from a partial body | The store would have to act in the middle of a read, outside its padded steps, and the server would still buffer the whole |
| A path that serves sections by tag | Two more round trips for every model, and a model can be replaced before it is fetched |
| The offer state in every recall, and no patches | The store would then fetch the whole catalogue after each recall |
| Numbers alone as keys | A restore can give a number to another offer, and the recall would miss it |
| Deltas in the replicated state | Every replica would have any base, but the state would grow with the history |

## Wrong guesses

- Deferring the model whenever it does not fit starved a store whose prices changed before each request. `awaits_estimates` ends that.
- Received sections seemed safe to adopt from any reply, since hashes address them. A replayed old reply could then replace the catalogue,
  and a later one without sections confirm it. The receiver now rejects a version below its highest.
- A store that cannot decode the model first got an empty one, and so no longer reported why it learned alone.

## Left

- The model is not sent in parts. One that exceeds what a connection carries never arrives; recalls still do.
- Stores of 0.3.0 get whole catalogues, at most 500 at a time per replica. Slow links can still leave those replies in the workers' memory.
- Replicas with different versions of zlib can restart each other's parts.

## When each section is sent

`known` states the tags of what a store holds, and the formats that it decodes. A reply carries only what it lacks.

| Section | Content | Sent |
|---|---|---|
| Offer state | The offers that may be served, with their dates and a hash of their tags, store IDs and local dates. It applies to any catalogue that the store has | Alone and first, if the patch exceeds 600 bytes for a held download, or 8 kB otherwise |
| Patch | Rebuilds the catalogue from the store's, or from nothing if the replica has not retained that | In parts of 32 kB, which a lost connection does not repeat. Each lost reply halves them, down to 1 kB |
| Profile | The store's time zone and tags, by which it filters the catalogue | In the first reply after a change, which ends its held download |
| Quotas | The store's part of the tranches after `known.quota_cursor` | With a complete view, to a download that names the store's holder. Any other reply says `lacks_quotas` |
| Model | The segment's estimates, whole | With the last part if both fit, otherwise after it. A store that cannot decode it gets only its format number |

A view that lacks a section only withholds offers. The store accepts a view, and an acknowledgement, once it has all.

Each view has a *witness*: its version, the number of operator changes and the store's merged increments, signed with a key
that stores do not have. A store returns its newest. If that shows more than the log has, every replica refuses all stores
until a forced start or a restore. A wrong signature is ignored.
