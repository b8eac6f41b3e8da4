from nobleflow.cli.main import main

main()
