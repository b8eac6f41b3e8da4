# lifecycle-4: workers that always gave empty answers emptied every answer

Found as lifecycle-4 by the independent tester of a stream's life (a model).

## How it showed

Three such workers were never quarantined. With twelve, every answer was empty beside two idle correct workers.

## Cause

The fix of streams-10 let any two empty answers clear each other, and any four end the search.

## Fix

Both rules now count only proven workers, whose previous answer was not empty. Others end the search at 32, and stay
suspects. After two empty answers, the search asks for a proven worker first.

## Rejected options, and limits

Quarantining a worker for empty answers that nobody disproves would let two wallets quarantine correct workers. A worker
is proven only at the process where it wrote.

## Test

`test_workers_whose_answers_are_always_empty_empty_none_and_are_quarantined` in
`tests/simulation/scheduling/test_worker_verdicts.py`.

## Cost

In a fleet of new workers, a prompt whose answer is really empty reaches up to 32 instead of about five.
